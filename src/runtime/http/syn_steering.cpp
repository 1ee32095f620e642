#include "runtime/http/syn_steering.h"

#include <linux/filter.h>

#include <boost/endian/conversion.hpp>
#include <vector>

namespace duelcast::http {
namespace {

using Program = std::vector<sock_filter>;

constexpr uint32_t kWords = 4;

constexpr sock_filter load(uint16_t size, int at) {
  return BPF_STMT(static_cast<uint16_t>(BPF_LD | size | BPF_ABS), static_cast<uint32_t>(at));
}

// Puts the sender's address into the first cells of memory, mapped if it is of IPv4.
Program read_sender() {
  Program v4{BPF_STMT(BPF_LD | BPF_IMM, 0),
             BPF_STMT(BPF_ST, 0),
             BPF_STMT(BPF_ST, 1),
             BPF_STMT(BPF_LD | BPF_IMM, 0xffff),
             BPF_STMT(BPF_ST, 2),
             load(BPF_W, SKF_NET_OFF + 12),
             BPF_STMT(BPF_ST, 3)};
  Program v6;
  for (int word = 0; word < int{kWords}; ++word)
    v6.insert(v6.end(),
              {load(BPF_W, SKF_NET_OFF + 8 + 4 * word), BPF_STMT(BPF_ST, static_cast<uint32_t>(word))});
  v4.push_back(BPF_STMT(BPF_JMP | BPF_JA, static_cast<uint32_t>(v6.size())));
  Program steps{load(BPF_B, SKF_NET_OFF), BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 4),
                BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 4, 0, static_cast<uint8_t>(v4.size()))};
  for (const Program& part : {v4, v6}) steps.insert(steps.end(), part.begin(), part.end());
  return steps;
}

// The last word differs most often, so it comes first.
void let_past(Program& steps, const boost::asio::ip::address_v6& address) {
  const auto bytes = address.to_bytes();
  for (uint32_t word = kWords; word-- > 0;) {
    steps.push_back(BPF_STMT(BPF_LD | BPF_MEM, word));
    steps.push_back(BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, boost::endian::load_big_u32(&bytes[size_t{4} * word]),
                             0, static_cast<uint8_t>(2 * word + 1)));
  }
  steps.push_back(BPF_STMT(BPF_RET | BPF_K, 1));
}

}  // namespace

Descriptor tcp_socket(const boost::asio::ip::tcp::endpoint& endpoint) {
  return Descriptor(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Descriptor share_port(int listener, const boost::asio::ip::tcp::endpoint& endpoint) {
  Descriptor socket = tcp_socket(endpoint);
  const int on = 1;
  ::setsockopt(listener, SOL_SOCKET, SO_REUSEPORT, &on, sizeof on);
  for (const int option : {SO_REUSEADDR, SO_REUSEPORT})
    ::setsockopt(socket.get(), SOL_SOCKET, option, &on, sizeof on);
  return ::bind(socket.get(), endpoint.data(), endpoint.size()) == 0 ? std::move(socket) : Descriptor();
}

void steer_syns(int listener, std::span<const boost::asio::ip::address_v6> trusted, double share) {
  Program steps = read_sender();
  for (const auto& address : trusted) let_past(steps, address);
  steps.insert(steps.end(),
               {load(BPF_W, SKF_AD_OFF + SKF_AD_RANDOM),
                BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, static_cast<uint32_t>(share * UINT32_MAX), 1, 0),
                BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, 2)});
  const sock_fprog program{static_cast<uint16_t>(steps.size()), steps.data()};
  ::setsockopt(listener, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

}  // namespace duelcast::http
