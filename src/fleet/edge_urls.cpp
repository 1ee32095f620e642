#include "fleet/edge_urls.h"

namespace duelcast {
namespace {

// An empty one stands for edges that clients dial at their own addresses.
std::set<SharedUrl> urls_in(const FleetFile& file, const std::string& region) {
  std::set<SharedUrl> urls;
  for (const NodeEntry& node : file.nodes) {
    const std::string& url = node.member.url;
    const std::string& name = node.member.name;
    if (url.empty() || node.member.region != region || has_public_name(file, node)) continue;
    if (url == node.default_client_url(file.client_tls.has_value())) {
      urls.emplace();
    } else if (url.ends_with("/" + name) && !url.ends_with("//" + name)) {
      urls.insert({url.substr(0, url.size() - name.size()), true});
    } else {
      urls.insert({url});
    }
  }
  return urls;
}

}  // namespace

bool has_public_name(const FleetFile& file, const NodeEntry& node) {
  if (const auto asked = file.asked.find(node.machine); asked != file.asked.end())
    return !asked->second.public_name.empty();
  // Before version 3, only its nodes show that.
  const auto entry = file.machines.find(node.machine);
  return entry != file.machines.end() && !entry->second.planned && !node.client_address.empty();
}

std::optional<SharedUrl> shared_url(const FleetFile& file, const std::string& region) {
  if (const auto proxy = file.proxies.find(region); proxy != file.proxies.end())
    return SharedUrl{proxy->second, true};
  const std::set<SharedUrl> urls = urls_in(file, region);
  return urls.size() == 1 && !urls.begin()->text.empty() ? std::optional(*urls.begin()) : std::nullopt;
}

std::string url_for(const NodeEntry& edge, const std::optional<SharedUrl>& shared, bool tls) {
  if (!shared) return edge.default_client_url(tls);
  return shared->has_paths ? shared->text + edge.member.name : shared->text;
}

void note_proxies(FleetFile& file) {
  const std::set<std::string> regions = file.regions();
  std::erase_if(file.proxies, [&](const auto& proxy) { return !regions.contains(proxy.first); });
  for (const std::string& region : regions) {
    const std::set<SharedUrl> urls = urls_in(file, region);
    if (urls.size() != 1) continue;
    file.proxies.erase(region);
    if (urls.begin()->has_paths) file.proxies[region] = urls.begin()->text;
  }
}

}  // namespace duelcast
