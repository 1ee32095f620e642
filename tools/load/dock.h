#pragma once

#include <absl/container/node_hash_map.h>
#include <sys/epoll.h>

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <list>
#include <map>
#include <set>
#include <thread>

#include "base/descriptor.h"
#include "load/ferry_line.h"

namespace duelcast::load {

// Holds the sockets of the viewers whom other machines' Ferries bring to this one's edges, on a thread of its
// own. An edge sees each as it sees this machine's own viewers.
class Dock {
 public:
  // It connects to those edges only, by their numbers. They have no TLS.
  Dock(const std::string& url, const std::map<uint32_t, std::string>& edges);

  double cpu_s() const { return cpu_s_; }
  bool lacked_descriptors() const { return lacked_descriptors_; }

 private:
  struct Berth {
    Berth(Dock& dock, const client::Address& edge)
        : epoll(dock.epoll_.get()), socket(edge, dock.no_tls_, {.spread = ++dock.opened_}) {}
    // A node that is being started has a copy of the socket for a moment, which would keep it in the set.
    ~Berth() { epoll_ctl(epoll, EPOLL_CTL_DEL, socket.descriptor(), nullptr); }
    // Says whether all has been sent.
    bool flush();

    int epoll;
    client::PolledSocket socket;
    std::string unsent;
  };
  struct Caller {
    FerryLine line;
    absl::node_hash_map<uint32_t, Berth> berths;
    // Connections are numbered in order, so bytes for one that has ended open nothing.
    uint32_t newest = 0;
    // Those with bytes that the edge has not taken yet.
    std::set<uint32_t> blocked;
  };

  void run(const std::stop_token& stop);
  void accept_callers();
  void take(Caller& caller, const FerryLine::Label& label, std::string_view bytes);
  void open(Caller& caller, const FerryLine::Label& label);
  void read_edges();

  std::map<uint32_t, client::Address> edges_;
  boost::asio::io_context io_;
  boost::asio::ssl::context no_tls_{boost::asio::ssl::context::tls_client};
  boost::asio::ip::tcp::acceptor acceptor_;
  Descriptor epoll_;
  std::list<Caller> callers_;
  std::vector<std::pair<Caller*, uint32_t>> by_descriptor_;
  std::vector<epoll_event> events_;
  uint64_t opened_ = 0;
  // All that the edges had sent before this time has been read.
  Time read_until_;
  std::atomic<double> cpu_s_ = 0;
  std::atomic<bool> lacked_descriptors_ = false;
  std::jthread thread_;
};

}  // namespace duelcast::load
