#include "runtime/http/syn_gate.h"

#include <linux/sock_diag.h>

#include <array>

#include "runtime/http/syn_steering.h"

namespace duelcast::http {
namespace {

uint32_t drops_of(int listener) {
  std::array<uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  ::getsockopt(listener, SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
  return counts[SK_MEMINFO_DROPS];
}

}  // namespace

SynGate::SynGate(int listener, const boost::asio::ip::tcp::endpoint& endpoint)
    : listener_(listener),
      sink_(share_port(listener, endpoint)),
      plug_(tcp_socket(endpoint)),
      ignored_before_(drops_of(listener)) {
  if (::listen(sink_.get(), 0) != 0) sink_ = Descriptor();
  if (!sink_) return;
  steer_syns(listener_, {}, 0);
  std::ignore = ::connect(plug_.get(), endpoint.data(), endpoint.size());
}

size_t SynGate::ration(size_t clients) {
  const uint32_t so_far = ignored();
  const size_t missed = so_far - std::exchange(ignored_before_, so_far);
  const size_t came = missed + std::exchange(accepted_, 0);
  ration_ = clients;
  share_ = came > clients ? static_cast<double>(clients) / static_cast<double>(came) : 1;
  return missed;
}

bool SynGate::count_accepted() {
  if (++accepted_ != 2 * ration_) return false;
  share_ = 0;
  return true;
}

uint32_t SynGate::ignored() const { return drops_of(sink_.get()) + drops_of(listener_); }

}  // namespace duelcast::http
