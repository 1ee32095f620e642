#include "ingest/webrtc/port.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/crypto.h"

namespace duelcast::webrtc {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using asio::ip::udp;
using boost::system::error_code;

constexpr std::string_view kNameStart = "duel";
constexpr size_t kRandomBytes = 10;
constexpr size_t kMostStrangers = 256;
constexpr size_t kLongestGreeting = 1024;

template <class Endpoint>
PeerAddress address_of(const Endpoint& endpoint) {
  const auto as_text = [](const auto& bytes) { return std::string(bytes.begin(), bytes.end()); };
  const asio::ip::address ip = endpoint.address();
  if (ip.is_v4()) return {as_text(ip.to_v4().to_bytes()), endpoint.port()};
  return {as_text(ip.to_v6().to_bytes()).substr(ip.to_v6().is_v4_mapped() ? 12 : 0), endpoint.port()};
}

udp::socket shared_socket(asio::io_context& io, const udp::endpoint& endpoint) {
  udp::socket socket(io, endpoint.protocol());
  socket.set_option(udp::socket::reuse_address(true));
  socket.bind(endpoint);
  return socket;
}

// The machine's own address to which that packet was sent, if the kernel has told it.
std::optional<asio::ip::address> destination_of(msghdr& message) {
  const cmsghdr* head = CMSG_FIRSTHDR(&message);
  if (head == nullptr) return std::nullopt;
  if (head->cmsg_level == IPPROTO_IP) {
    in_pktinfo info{};
    std::memcpy(&info, CMSG_DATA(head), sizeof info);
    return asio::ip::address_v4(ntohl(info.ipi_addr.s_addr));
  }
  in6_pktinfo info{};
  std::memcpy(&info, CMSG_DATA(head), sizeof info);
  asio::ip::address_v6 address(std::bit_cast<asio::ip::address_v6::bytes_type>(info.ipi6_addr));
  if (address.is_link_local()) address.scope_id(info.ipi6_ifindex);
  return address;
}

// TCP's port is opened first, since it tells if another node has the same.
tcp::acceptor listen_for_callers(asio::io_context& io, const udp::endpoint& endpoint) {
  try {
    return {io, tcp::endpoint(endpoint.address(), endpoint.port())};
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(fmt::format("cannot listen for WebRTC on {} port {}: {}",
                                         endpoint.address().to_string(), endpoint.port(),
                                         error.code().message()));
  }
}

// Owns a line, which the port can find only for so long.
class HeldLine final : public call::Line {
 public:
  explicit HeldLine(std::shared_ptr<SandboxedLine> line) : line_(std::move(line)) {}

  void play(uint8_t slot, uint32_t run, const call::Packet& packet) override {
    line_->order(Play{slot, run, packet});
  }
  void tell(const call::Wish& wish) override { line_->order(wish); }

 private:
  std::shared_ptr<SandboxedLine> line_;
};

}  // namespace

Port::Port(asio::io_context& io, Node& node, const udp::endpoint& endpoint, std::string public_address)
    : io_(io),
      node_(node),
      endpoint_(endpoint),
      public_address_(std::move(public_address)),
      tcp_(listen_for_callers(io, endpoint)),
      udp_(shared_socket(io, endpoint)) {
  const bool is_v4 = endpoint.address().is_v4();
  const int yes = 1;
  setsockopt(udp_.native_handle(), is_v4 ? IPPROTO_IP : IPPROTO_IPV6, is_v4 ? IP_PKTINFO : IPV6_RECVPKTINFO,
             &yes, sizeof yes);
  receive();
  accept();
}

std::unique_ptr<call::Line> Port::open(Purpose purpose, const std::string& offer,
                                       call::Line::Listener& listener) {
  std::erase_if(lines_, [](const auto& each) { return each.second.expired(); });
  const std::string name = std::string(kNameStart) + absl::BytesToHexString(random_bytes(kRandomBytes));
  auto line =
      SandboxedLine::start(io_, node_, {offer, name, public_address_, endpoint_.port(), purpose}, listener);
  lines_[name] = line;
  return std::make_unique<HeldLine>(std::move(line));
}

SandboxedLine* Port::line_named_in(std::string_view bytes) const {
  const size_t at = bytes.find(kNameStart);
  if (at == std::string_view::npos) return nullptr;
  const auto found = lines_.find(bytes.substr(at, kNameStart.size() + 2 * kRandomBytes));
  return found == lines_.end() ? nullptr : found->second.lock().get();
}

void Port::receive() {
  // It takes no byte, and only says that a packet waits.
  udp_.async_receive(asio::mutable_buffer(), udp::socket::message_peek,
                     [this](error_code error, size_t /*size*/) {
                       if (error == asio::error::operation_aborted) return;
                       take_first_packet();
                       receive();
                     });
}

// Her socket must have the address that she has dialled, or the kernel would answer from its default one.
void Port::take_first_packet() {
  std::array<char, 1500> room{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in6_pktinfo))> control{};
  udp::endpoint sender;
  iovec piece{room.data(), room.size()};
  msghdr message{
      sender.data(), static_cast<socklen_t>(sender.capacity()), &piece, 1, control.data(), control.size(), 0};
  const std::string_view packet(room.data(),
                                std::max<ssize_t>(0, recvmsg(udp_.native_handle(), &message, MSG_DONTWAIT)));
  SandboxedLine* line = line_named_in(packet);
  if (line == nullptr || !line->admit_path()) return;
  try {
    udp::socket socket =
        shared_socket(io_, {destination_of(message).value_or(endpoint_.address()), endpoint_.port()});
    // An encoder may send a whole keyframe at once.
    socket.set_option(udp::socket::receive_buffer_size(2 << 20));
    socket.connect(sender);
    // Until it was connected, it may have been given other callers' packets.
    std::array<char, 1> unused{};
    while (recv(socket.native_handle(), unused.data(), unused.size(), MSG_DONTWAIT) >= 0) continue;
    line->hand_over(Descriptor(socket.release()), {false, address_of(sender), std::string(packet)});
  } catch (const boost::system::system_error& error) {
    spdlog::warn("cannot open a socket for a WebRTC caller: {}", error.code().message());
  }
}

void Port::accept() {
  tcp_.async_accept([this](error_code error, tcp::socket socket) {
    if (error == asio::error::operation_aborted) return;
    // It may be out of descriptors.
    if (error) return accept_again_.set_in(100ms);
    if (strangers_.size() == kMostStrangers) strangers_.pop_front();
    greet(strangers_.emplace_back(std::make_shared<Stranger>(Stranger{std::move(socket)})));
    accept();
  });
}

void Port::greet(const std::shared_ptr<Stranger>& stranger) {
  stranger->socket.async_wait(
      tcp::socket::wait_read, [this, weak = std::weak_ptr(stranger)](error_code error) {
        const std::shared_ptr<Stranger> caller = weak.lock();
        if (!caller) return;
        std::array<char, kLongestGreeting> room{};
        const ssize_t count = recv(caller->socket.native_handle(), room.data(), room.size(), MSG_DONTWAIT);
        caller->bytes.append(room.data(), std::max<ssize_t>(count, 0));
        SandboxedLine* line = line_named_in(caller->bytes);
        const bool is_open = count > 0 || (count < 0 && errno == EAGAIN);
        if (line == nullptr && is_open && caller->bytes.size() < kLongestGreeting) return greet(caller);
        strangers_.remove(caller);
        const tcp::endpoint from = caller->socket.remote_endpoint(error);
        if (error || line == nullptr || !line->admit_path()) return;
        caller->socket.set_option(tcp::no_delay(true), error);
        line->hand_over(Descriptor(caller->socket.release()), {true, address_of(from), caller->bytes});
      });
}

}  // namespace duelcast::webrtc
