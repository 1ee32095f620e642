#include "ingest/ingest.h"

#include <boost/asio/post.hpp>

#include "ingest/call/switchboard.h"
#include "ingest/node/senders.h"
#include "ingest/ports/rtmp_port.h"
#include "ingest/srt/sandboxed_port.h"
#include "ingest/transcoder/transcoded_source.h"
#include "ingest/webrtc/port.h"
#include "ingest/whip/publishers.h"

namespace duelcast::ingest {
namespace {

WallMs wall_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string token_of_srt(std::string_view stream_id, const std::string& signature) {
  return std::string(stream_id) + (signature.empty() ? "" : "." + signature);
}

}  // namespace

// Joins the ports to the senders.
class Ingest::Parts : public Part {
 public:
  Parts(boost::asio::io_context& io, Node& node, const Ports& ports, Keys keys, TlsContext tls)
      : Part(node),
        io_(io),
        takes_plain_tokens_(ports.rtmp != 0),
        webrtc_(open_webrtc(io, node, ports)),
        senders_(node, std::move(keys)),
        switchboard_(node, *node.part<Leaders>(), senders_.gate(), lines_for(webrtc::Purpose::call)) {
    const auto take_flv = [this, open = in_each_connection_](std::string_view key,
                                                             std::shared_ptr<Pipe> pipe) {
      senders_.take(senders_.admit(key), SenderProtocol::rtmp,
                    std::make_unique<TranscodedSource>(sources_, std::move(pipe), "flv"));
    };
    using Tcp = boost::asio::ip::tcp::endpoint;
    if (ports.rtmp != 0) rtmp_.emplace(io, Tcp(ports.address, ports.rtmp), nullptr, take_flv);
    if (ports.rtmps != 0 && tls)
      rtmps_.emplace(io, Tcp(ports.address, ports.rtmps), std::move(tls), take_flv);
    if (ports.srt != 0) {
      srt_.emplace(boost::asio::ip::udp::endpoint(ports.address, ports.srt),
                   std::bind_front(&Parts::check_srt_caller, this), std::bind_front(&Parts::take_srt, this),
                   [this](const std::string& why) { post([this, why] { senders_.note_refusal(why); }); });
    }
  }

  ~Parts() override { sources_.wind_up(); }

  void configure(Keys keys, TlsContext tls, const std::string& call_address) {
    if (rtmps_) rtmps_->set_tls(std::move(tls));
    if (webrtc_) webrtc_->set_public_address(call_address);
    senders_.gate().set_keys(std::move(keys));
  }

  // A refused connection makes an encoder or a balancer try the next node, and a refusal in RTMP does not.
  void on_drain() override {
    rtmp_.reset();
    rtmps_.reset();
  }

  // An exit resets the connections, perhaps before their senders have read why they were ended.
  bool drained() const override {
    return in_each_connection_.use_count() == 1 || node_.now() >= senders_.leaves_by();
  }

 private:
  static std::unique_ptr<webrtc::Port> open_webrtc(boost::asio::io_context& io, Node& node,
                                                   const Ports& ports) {
    if (ports.call == 0) return nullptr;
    return std::make_unique<webrtc::Port>(io, node, boost::asio::ip::udp::endpoint(ports.address, ports.call),
                                          ports.call_address);
  }

  call::OpenLine lines_for(webrtc::Purpose purpose) {
    return webrtc_ ? call::OpenLine(std::bind_front(&webrtc::Port::open, webrtc_.get(), purpose)) : nullptr;
  }

  // From any thread.
  void post(std::function<void()> work) { boost::asio::post(io_, std::move(work)); }

  // It gives the signature only of a token that would be taken.
  std::string check_srt_caller(std::string_view stream_id) {
    std::string signature = senders_.gate().missing_signature(stream_id, wall_ms());
    senders_.gate().check_sender(token_of_srt(stream_id, signature), wall_ms());
    if (signature.empty() && !takes_plain_tokens_)
      throw Refusal(Code::unauthorized,
                    "this node takes SRT only with the token's signature as the passphrase");
    return signature;
  }

  // The caller has proved any signature that its stream ID lacks.
  void take_srt(const std::string& stream_id, const std::shared_ptr<Pipe>& pipe) {
    post([=, this] {
      try {
        const std::string signature = senders_.gate().missing_signature(stream_id, wall_ms());
        senders_.take(senders_.admit(token_of_srt(stream_id, signature)), SenderProtocol::srt,
                      std::make_unique<TranscodedSource>(sources_, pipe, "mpegts"));
      } catch (const Refusal& refusal) {
        pipe->close(refusal.error());
      }
    });
  }

  boost::asio::io_context& io_;
  // An operator who opens plain RTMP trusts the network with tokens.
  const bool takes_plain_tokens_;
  // RTMP's ports and connections hold copies while they are open.
  std::shared_ptr<void> in_each_connection_ = std::make_shared<bool>();
  TranscodedSource::Surroundings sources_{
      node_, [&io = io_](std::function<void()> work) { boost::asio::post(io, std::move(work)); }};
  std::unique_ptr<webrtc::Port> webrtc_;
  Senders senders_;
  call::Switchboard switchboard_;
  whip::Publishers publishers_{
      node_, senders_, switchboard_, lines_for(webrtc::Purpose::feed), [this](std::shared_ptr<Pipe> pipe) {
        return std::make_unique<TranscodedSource>(sources_, std::move(pipe), "mpegts");
      }};
  std::optional<RtmpPort> rtmp_;
  std::optional<RtmpPort> rtmps_;
  std::optional<srt::SandboxedPort> srt_;
};

Ingest::Ingest(boost::asio::io_context& io, Node& node, const Ports& ports, Keys keys, TlsContext tls)
    : parts_(std::make_unique<Parts>(io, node, ports, std::move(keys), std::move(tls))) {}

Ingest::~Ingest() = default;

void Ingest::configure(Keys keys, TlsContext tls, const std::string& call_address) {
  parts_->configure(std::move(keys), std::move(tls), call_address);
}

}  // namespace duelcast::ingest
