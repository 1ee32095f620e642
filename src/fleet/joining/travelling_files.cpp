#include "fleet/joining/travelling_files.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "base/files.h"
#include "base/http_url.h"
#include "base/temp_folder.h"
#include "fleet/certificates.h"
#include "runtime/net/tls.h"

namespace duelcast::joining {
namespace {

using Path = std::filesystem::path;

void write_file(const Path& path, std::string_view contents) {
  create_directories(path.parent_path());
  replace_file(path, contents);
}

// A head's files as a machine has them.
struct Unpacked {
  explicit Unpacked(const Head& head) : file(FleetFile::parse(head.text, folder / "fleet.toml")) {
    for (const auto& [name, contents] : head.files) write_file(folder / name, contents);
  }

  TempFolder folder;
  FleetFile file;
};

// Nothing if one of them cannot be read here, as may be with a path from /.
std::optional<std::vector<std::string>> contents_of(const std::optional<TlsFiles>& tls) {
  if (!tls) return std::nullopt;
  std::vector<std::string> contents;
  try {
    for (const Path& path : {tls->cert, tls->key, tls->ca}) {
      if (!path.empty()) contents.push_back(read_whole_file(path));
    }
  } catch (const Refusal&) {
    return std::nullopt;
  }
  return contents;
}

bool is_new(const std::optional<TlsFiles>& next, const std::optional<TlsFiles>& old) {
  const auto contents = contents_of(next);
  return contents && contents != contents_of(old);
}

std::optional<TlsFiles> authority_of_webhook(const FleetFile& file) {
  if (!file.webhook || file.webhook->ca.empty()) return std::nullopt;
  return TlsFiles{.ca = file.webhook->ca};
}

void load_as_a_node(const TlsFiles& tls) {
  if (tls.cert.empty()) {
    client_tls(tls.ca);
  } else if (tls.ca.empty()) {
    server_tls(tls.cert, tls.key);
  } else {
    mutual_tls(tls.cert, tls.key, tls.ca);
  }
}

// Empty unless that pair would be worse than `old`.
std::string why_worse(const TlsFiles& next, const std::optional<TlsFiles>& old, const FleetFile& file,
                      WallMs now) {
  const bool is_for_links = !next.ca.empty();
  FleetFile alone;
  (is_for_links ? alone.link_tls : alone.client_tls) = next;
  if (const auto expiry = first_expiry(alone, Role::edge, now); expiry && !expiry->valid(now))
    return expiry->notice(now);
  if (!old) return "";
  if (is_earlier(next.cert, old->cert))
    return fmt::format("{} is older than the certificate that the fleet has", next.cert.string());
  for (const std::string& url : is_for_links ? std::vector<std::string>() : file.edge_urls()) {
    const std::string host = parse_http_url(url).value().host_address();
    if (is_for_host(old->cert, host) && !is_for_host(next.cert, host))
      return fmt::format("{} is not for {}, to which clients are sent", next.cert.string(), host);
  }
  return "";
}

bool is_a_pair(const TlsFiles& tls) {
  try {
    server_tls(tls.cert, tls.key);
    return true;
  } catch (const Refusal&) {
    return false;
  }
}

}  // namespace

void check_new_files(const Edition& in_force, const FleetFile& file, const Head& next, WallMs now,
                     bool unchecked) {
  if (next == *in_force.head) return;
  const Unpacked before(*in_force.head);
  const Unpacked after(next);
  const auto check = [&](const std::optional<TlsFiles>& tls, const std::optional<TlsFiles>& old) {
    if (!is_new(tls, old)) return;
    load_as_a_node(*tls);
    if (unchecked || tls->cert.empty()) return;
    if (const std::string why = why_worse(*tls, old, file, now); !why.empty())
      throw Refusal(Code::malformed, why + ". --unchecked sends it anyway");
  };
  try {
    check(after.file.client_tls, before.file.client_tls);
    check(after.file.link_tls, before.file.link_tls);
    check(authority_of_webhook(after.file), authority_of_webhook(before.file));
  } catch (const Refusal& refusal) {
    throw Refusal(Code::malformed, absl::StrReplaceAll(refusal.what(), {{(after.folder / "").string(), ""}}));
  }
}

Head kept_files(const FleetFile& given, const Path& live, WallMs now) {
  Head kept;
  const auto last = [&](const Path& path) {
    return path.empty() ? path : live.parent_path() / given.spellings.at(path);
  };
  for (const auto& tls : {given.client_tls, given.link_tls, authority_of_webhook(given)}) {
    if (!tls) continue;
    const TlsFiles own{last(tls->cert), last(tls->key), last(tls->ca)};
    const bool is_renewed = is_earlier(tls->cert, own.cert) && why_worse(own, tls, given, now).empty();
    if (!contents_of(own) || (contents_of(tls) && !is_renewed)) continue;
    for (const Path& path : {tls->cert, tls->key, tls->ca}) {
      if (!path.empty()) kept.files[given.spellings.at(path)] = read_whole_file(last(path));
    }
  }
  return kept;
}

std::string fetch_files(const Edition& edition, const Path& folder) {
  const Head& head = *edition.head;
  if (head.files.empty()) return "";
  const Unpacked fleets(head);
  const FleetFile own = FleetFile::parse(head.text, folder / "fleet.toml");
  std::string lines;
  for (const auto tls : {&FleetFile::client_tls, &FleetFile::link_tls}) {
    const std::optional<TlsFiles>& ours = own.*tls;
    // A key that does not fit may be a new one, whose certificate is yet to come.
    if (!ours || !is_earlier(ours->cert, (fleets.file.*tls).value().cert) || !is_a_pair(*ours)) continue;
    for (const Path& path : {ours->cert, ours->key, ours->ca}) {
      if (!path.empty() && head.files.contains(own.spellings.at(path)) && exists(path))
        rename(path, Path(path).concat(".old"));
    }
    lines += fmt::format("The fleet has a later certificate, which is now in {}.\n", ours->cert.string());
  }
  for (const auto& [name, contents] : head.files) {
    if (!exists(folder / name)) write_file(folder / name, contents);
  }
  return lines;
}

}  // namespace duelcast::joining
