#include "runtime/http/trusted_addresses.h"

#include <algorithm>

namespace duelcast::http {
namespace {

// So many connections in a row change any verdict.
constexpr int kMemory = 32;

}  // namespace

TrustedAddresses::Address TrustedAddresses::mapped(const boost::asio::ip::address& address) {
  return address.is_v6() ? address.to_v6() : make_address_v6(boost::asio::ip::v4_mapped, address.to_v4());
}

void TrustedAddresses::note(const Address& address, bool trusted) {
  auto caller = std::ranges::find(callers_, address, &Caller::address);
  if (caller == callers_.end()) {
    if (!trusted) return;
    if (callers_.size() == kMost) callers_.erase(callers_.begin());
    caller = callers_.insert(callers_.end(), {address});
  }
  const bool had = caller->balance > 0;
  caller->balance = std::clamp(caller->balance + (trusted ? 1 : -1), 1 - kMemory, kMemory);
  const bool changed = had != (caller->balance > 0);
  if (trusted) std::rotate(caller, caller + 1, callers_.end());
  if (changed) on_change();
}

bool TrustedAddresses::has(const Address& address) const {
  const auto caller = std::ranges::find(callers_, address, &Caller::address);
  return caller != callers_.end() && caller->balance > 0;
}

std::vector<TrustedAddresses::Address> TrustedAddresses::all() const {
  std::vector<Address> addresses;
  for (const Caller& caller : callers_) {
    if (caller.balance > 0) addresses.push_back(caller.address);
  }
  return addresses;
}

}  // namespace duelcast::http
