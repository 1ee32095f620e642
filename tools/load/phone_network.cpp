#include "load/phone_network.h"

#include <netinet/ip.h>
#include <netinet/tcp.h>

#include "load/ocean.h"
#include "load/private_network.h"

namespace duelcast::load {
namespace {

// Each part has a /16 among each region's phones.
constexpr uint32_t kBlockAddresses = 1U << 16U;
constexpr uint32_t kRegionAddresses = phone_block_of(1) - phone_block_of(0);
constexpr size_t kSlots = kBlockAddresses - 2;
constexpr Duration kCarryEvery = 500us;
constexpr Duration kLatePacket = 50ms;

template <class Header>
Header header_at(std::string_view bytes, size_t offset) {
  Header header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof header, std::min(offset, bytes.size()));
  return header;
}

std::string block_text(uint32_t part, Region region) {
  return boost::asio::ip::address_v4(phone_block_of(region) + part * kBlockAddresses).to_string() + "/16";
}

Descriptor open_device(uint32_t part, Region regions) {
  if (regions > 1 && part >= kRegionAddresses / kBlockAddresses)
    throw std::runtime_error("phones in regions allow 256 parts at most");
  Descriptor device = PrivateNetwork::divert(block_text(part, 0), part, PhoneNetwork::kPacketBytes);
  for (Region region = 0; regions > 1 && region < regions; ++region) {
    if (region > 0) PrivateNetwork::divert_too(block_text(part, region), part);
    PrivateNetwork::divert_after(Ocean::kDevice, block_text(part, region), part);
  }
  return device;
}

}  // namespace

PhoneNetwork::PhoneNetwork(const Scenario::Viewers& path, uint32_t part, Region regions)
    : path_(path),
      first_address_(phone_block_of(0) + part * kBlockAddresses + 1),
      device_(open_device(part, regions)),
      slots_(kSlots),
      taker_([this](const std::stop_token& stop) { take_packets(stop); }),
      hander_([this](const std::stop_token& stop) { hand_on_packets(stop); }) {}

size_t PhoneNetwork::take_slot(uint64_t seed) {
  const std::scoped_lock lock(mutex_);
  for (size_t tried = 0; tried < kSlots; ++tried) {
    const size_t slot = next_slot_++ % kSlots;
    if (slots_[slot].taken) continue;
    slots_[slot] = {std::make_unique<PhoneLink>(path_, seed), true,
                    Random(seed, 1).chance(path_.proxy_share)};
    return slot;
  }
  throw std::runtime_error("a part has more viewers than addresses: raise --parts");
}

void PhoneNetwork::take_packet(std::string_view bytes) {
  const auto ip = header_at<iphdr>(bytes, 0);
  if (ip.version != 4 || ip.protocol != IPPROTO_TCP) return;
  const auto tcp = header_at<tcphdr>(bytes, ip.ihl * 4UL);
  const bool up = ntohl(ip.saddr) >= phone_block_of(0);
  const uint32_t address = (ntohl(up ? ip.saddr : ip.daddr) - first_address_) % kRegionAddresses;
  const PhoneLink::Packet packet{.up = up,
                                 .bytes = bytes.size(),
                                 .port = ntohs(up ? tcp.source : tcp.dest),
                                 .syn = tcp.syn != 0,
                                 .sequence = ntohl(tcp.seq),
                                 .payload = bytes.size() - (ip.ihl + tcp.doff) * 4UL};
  const std::scoped_lock lock(mutex_);
  if (address >= kSlots || !slots_[address].link) return;
  const Time arrives = slots_[address].link->carry(client::steady_now(), packet);
  if (arrives == kNever) return;
  std::string& carried = on_the_way_.emplace(arrives, bytes)->second;
  if (slots_[address].proxied) reroute(carried, up);
}

void PhoneNetwork::reroute(std::string& bytes, bool up) {
  const auto ip = header_at<iphdr>(bytes, 0);
  auto tcp = header_at<tcphdr>(bytes, ip.ihl * 4UL);
  uint16_t& port = up ? tcp.dest : tcp.source;
  const Proxy::Endpoint far(boost::asio::ip::address_v4(ntohl(up ? ip.daddr : ip.saddr)), ntohs(port));
  const uint16_t swapped = htons(up ? proxy_.port_for(far) : proxy_.port_behind(far).value_or(far.port()));
  // The checksum is updated as in RFC 1624.
  uint32_t sum = (UINT16_MAX - tcp.check) + (UINT16_MAX - std::exchange(port, swapped)) + swapped;
  while (sum > UINT16_MAX) sum = (sum & UINT16_MAX) + (sum >> 16U);
  tcp.check = UINT16_MAX - sum;
  bytes.replace(ip.ihl * 4UL, sizeof tcp, reinterpret_cast<const char*>(&tcp), sizeof tcp);
}

void PhoneNetwork::take_packets(const std::stop_token& stop) {
  std::array<char, kPacketBytes> buffer{};
  while (!stop.stop_requested()) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    size > 0 ? take_packet({buffer.data(), static_cast<size_t>(size)})
             : std::this_thread::sleep_for(kCarryEvery);
  }
}

void PhoneNetwork::hand_on_packets(const std::stop_token& stop) {
  std::vector<std::string> due;
  for (; !stop.stop_requested(); due.clear()) {
    const Time now = client::steady_now();
    std::unique_lock lock(mutex_);
    while (!on_the_way_.empty() && on_the_way_.begin()->first <= now) {
      auto packet = on_the_way_.extract(on_the_way_.begin());
      if (now - packet.key() > kLatePacket) ++late_packets_;
      due.push_back(std::move(packet.mapped()));
    }
    lock.unlock();
    for (const std::string& packet : due) std::ignore = write(device_.get(), packet.data(), packet.size());
    std::this_thread::sleep_for(now + kCarryEvery - client::steady_now());
  }
}

Phone::Phone(PhoneNetwork& network, client::WebSocket& socket, uint64_t seed, Region region)
    : network_(network), socket_(socket), slot_(network.take_slot(seed)), region_(region) {
  socket.set_source(address());
}

Phone::~Phone() {
  const std::scoped_lock lock(network_.mutex_);
  network_.slots_[slot_].taken = false;
}

uint32_t Phone::address() const { return network_.first_address_ + region_ * kRegionAddresses + slot_; }

void Phone::share_with(client::WebSocket& socket) const { socket.set_source(address()); }

void Phone::ask_for(uint32_t bits_per_s) {
  const std::scoped_lock lock(network_.mutex_);
  link().ask_for(bits_per_s);
}

void Phone::dip(Time until, double bytes_per_s) {
  const std::scoped_lock lock(network_.mutex_);
  link().dip(until, bytes_per_s);
}

void Phone::hold(Time until) {
  const std::scoped_lock lock(network_.mutex_);
  link().hold(until);
}

void Phone::forget_message() {
  const std::scoped_lock lock(network_.mutex_);
  received().forget(message_end());
}

std::vector<check::Piece> Phone::pieces(size_t bytes) const {
  const std::scoped_lock lock(network_.mutex_);
  return received().pieces(message_end() - bytes, message_end());
}

Time Phone::last_drop() const {
  const std::scoped_lock lock(network_.mutex_);
  return link().last_drop();
}

Duration Phone::held_twice(Time from, Time until) const {
  const std::scoped_lock lock(network_.mutex_);
  return link().held_twice(from, until);
}

}  // namespace duelcast::load
