#include "app/machine/whereabouts.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "fleet/joining/post.h"
#include "fleet/machine_list.h"

namespace duelcast {
namespace {

namespace ip = boost::asio::ip;

bool is_own(const std::string& address) {
  boost::asio::io_context io;
  boost::system::error_code error;
  const ip::udp::endpoint endpoint(ip::make_address(address), 0);
  ip::udp::socket socket(io);
  return !socket.open(endpoint.protocol(), error) && !socket.bind(endpoint, error);
}

}  // namespace

std::string own_address(const joining::Edition& edition, const std::string& name,
                        const std::vector<std::string>& seeds) {
  if (const joining::Page* page = edition.find(name); page != nullptr && is_own(page->address))
    return page->address;
  std::vector<std::string> listed;
  listed.reserve(edition.pages.size());
  for (const auto& page : edition.pages) listed.push_back(page->address);
  std::vector<std::string> others = seeds;
  std::erase_if(others,
                [&](const std::string& seed) { return !listed.empty() && !can_link(seed, listed.front()); });
  std::ranges::stable_partition(
      others, [&](const std::string& seed) { return std::ranges::count(listed, seed) > 0; });
  others.insert(others.end(), listed.begin(), listed.end());
  boost::asio::io_context io;
  for (const std::string& other : others) {
    boost::system::error_code error;
    ip::udp::socket socket(io);
    if (!socket.connect({ip::make_address(other), joining::kCourierPort}, error))
      return socket.local_endpoint().address().to_string();
  }
  return "";
}

std::string own_name(const joining::Edition& edition, const std::string& host_name) {
  if (edition.find(host_name) != nullptr) return host_name;
  for (const auto& page : edition.pages) {
    const std::string& name = page->name;
    const bool may_mean_it =
        name == page->address || name.starts_with(host_name + ".") || host_name.starts_with(name + ".");
    if (may_mean_it && is_own(page->address)) return name;
  }
  return host_name;
}

std::string public_address_of(const std::string& name, const std::string& own) {
  std::vector<std::string> addresses = addresses_of(name);
  // A machine's own host name often leads to loopback there.
  std::erase_if(addresses,
                [&](const std::string& address) { return is_loopback(address) && !is_loopback(own); });
  // A name server may shuffle them.
  std::ranges::sort(addresses, {},
                    [&](const std::string& address) { return std::pair(!can_link(address, own), address); });
  return addresses.empty() ? "" : addresses.front();
}

}  // namespace duelcast
