#include "runtime/http/syn_gate.h"

#include <linux/filter.h>
#include <linux/sock_diag.h>

#include <array>

namespace duelcast::http {
namespace {

Descriptor tcp_socket(const boost::asio::ip::tcp::endpoint& endpoint) {
  return Descriptor(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

uint32_t drops_of(int listener) {
  std::array<uint32_t, SK_MEMINFO_VARS> counts{};
  socklen_t size = sizeof counts;
  ::getsockopt(listener, SOL_SOCKET, SO_MEMINFO, counts.data(), &size);
  return counts[SK_MEMINFO_DROPS];
}

}  // namespace

SynGate::SynGate(int listener, const boost::asio::ip::tcp::endpoint& endpoint)
    : listener_(listener),
      sink_(tcp_socket(endpoint)),
      plug_(tcp_socket(endpoint)),
      ignored_before_(drops_of(listener)) {
  const int on = 1;
  ::setsockopt(listener_, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  for (const int option : {SO_REUSEADDR, SO_REUSEPORT})
    ::setsockopt(sink_.get(), SOL_SOCKET, option, &on, sizeof on);
  if (::bind(sink_.get(), endpoint.data(), endpoint.size()) != 0 || ::listen(sink_.get(), 0) != 0) return;
  let_in(0);
  std::ignore = ::connect(plug_.get(), endpoint.data(), endpoint.size());
}

size_t SynGate::ration(size_t clients) {
  const uint32_t so_far = ignored();
  const size_t missed = so_far - std::exchange(ignored_before_, so_far);
  const size_t came = missed + std::exchange(accepted_, 0);
  ration_ = clients;
  let_in(came > clients ? static_cast<double>(clients) / static_cast<double>(came) : 1);
  return missed;
}

// A rush has begun since the share was set.
void SynGate::count_accepted() {
  if (++accepted_ == 2 * ration_) let_in(0);
}

// The program gives the number of a socket, in the order in which they began to listen.
void SynGate::let_in(double share) const {
  std::array<sock_filter, 4> steps{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_RANDOM)),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, static_cast<uint32_t>(share * UINT32_MAX), 1, 0),
      BPF_STMT(BPF_RET | BPF_K, 0),
      BPF_STMT(BPF_RET | BPF_K, 1),
  }};
  const sock_fprog program{steps.size(), steps.data()};
  ::setsockopt(listener_, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

uint32_t SynGate::ignored() const { return drops_of(sink_.get()) + drops_of(listener_); }

}  // namespace duelcast::http
