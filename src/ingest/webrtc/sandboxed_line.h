#pragma once

#include <boost/asio/posix/stream_descriptor.hpp>

#include "base/budget.h"
#include "base/descriptor.h"
#include "ingest/webrtc/messages.h"
#include "runtime/node/node.h"

namespace duelcast::webrtc {

// The node's end of a child process that holds one caller's connection. The child has no key, and gets only
// what she may hear. So its crash, hang or takeover costs no other caller anything.
class SandboxedLine : public std::enable_shared_from_this<SandboxedLine> {
 public:
  // Throws Refusal.
  static std::shared_ptr<SandboxedLine> start(boost::asio::io_context& io, Node& node, const Begin& begin,
                                              call::Line::Listener& listener);

  SandboxedLine(boost::asio::io_context& io, Node& node, call::Line::Listener& listener,
                std::pair<Descriptor, Descriptor> sockets);
  SandboxedLine(const SandboxedLine&) = delete;
  SandboxedLine& operator=(const SandboxedLine&) = delete;
  ~SandboxedLine();

  // It leaves at the end of the turn.
  void order(const Order& order);
  // Whether she may have another socket now.
  bool admit_path() { return paths_.take(node_.now(), 1); }
  void hand_over(const Descriptor& socket, const NewPath& path);

 private:
  void flush();
  void receive();
  void beat();
  void take(const call::Line::Terms& terms) { listener_.on_answered(terms); }
  void take(const Connected& /*news*/) { listener_.on_connected(); }
  void take(const call::Packet& packet) { listener_.on_packet(packet); }
  void take(const SlotWish& news) { listener_.on_wish(news.slot, news.wish); }
  void take(const StreamBytes& news) { listener_.on_stream(news.bytes.view(), news.follows_loss); }
  void take(const Beat& /*beat*/) {}
  static void take(const Error& why);

  Node& node_;
  call::Line::Listener& listener_;
  pid_t child_;
  boost::asio::posix::stream_descriptor socket_;
  std::string orders_;
  std::string reports_ = std::string(kMostReportBytes, 0);
  // Beats, and not time, since a node that was frozen has yet to read what the child has said.
  int silent_beats_ = 0;
  Budget paths_{{.share = 0, .per_s = 4, .most = 32}};
  Timer flush_{node_, [this] { flush(); }};
  Timer beat_{node_, [this] { beat(); }};
};

}  // namespace duelcast::webrtc
