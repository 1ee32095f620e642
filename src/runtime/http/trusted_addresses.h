#pragma once

#include <boost/asio/ip/address.hpp>
#include <functional>
#include <vector>

namespace duelcast::http {

// The addresses from which most connections have lately been a trusted caller's, as their first requests
// showed. A proxy that also brings the crowd is none of them. See journal/bugs/full-doors-without-a-loss.md.
class TrustedAddresses {
 public:
  // One of IPv4 is mapped.
  using Address = boost::asio::ip::address_v6;
  // A further one displaces that whose last trusted connection is the oldest.
  static constexpr size_t kMost = 128;

  static Address mapped(const boost::asio::ip::address& address);

  void note(const Address& address, bool trusted);
  bool has(const Address& address) const;
  std::vector<Address> all() const;

  std::function<void()> on_change = [] {};

 private:
  struct Caller {
    Address address;
    // Its trusted connections, less the others.
    int balance = 0;
  };

  // The next to be displaced is first.
  std::vector<Caller> callers_;
};

}  // namespace duelcast::http
