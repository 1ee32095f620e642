#include "ingest/node/gate.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "base/crypto.h"

namespace duelcast::ingest {
namespace {

constexpr size_t kMostDials = 12;
constexpr Duration kDialsCount = 10s;

Error too_many_dials() { return {Code::rate_limited, "this host has dialled too often"}; }
Error node_drains() { return {Code::draining, "this ingest node is draining: use another"}; }

[[noreturn]] void refuse(const Error& why) { throw Refusal(why.code, why.message); }

void forget_dials(std::map<seats::Key, std::deque<Time>>& dials, Time before) {
  for (auto& [host, times] : dials) std::erase_if(times, [before](Time time) { return time < before; });
  std::erase_if(dials, [](const auto& each) { return each.second.empty(); });
}

std::vector<uint64_t> platform_marks(const Keys& keys) {
  std::vector<uint64_t> marks;
  std::ranges::transform(keys.platform, std::back_inserter(marks), call::key_mark);
  return marks;
}

}  // namespace

seats::Key host_key(const Grant& grant) {
  const seats::Key key = seats::key_of(grant.room, grant.host);
  return grant.battle ? mix64(key, grant.battle->nonce) : key;
}

Gate::Gate(Node& node, FleetTime& time, StageReach& reach, Keys keys)
    : Part(node), time_(time), reach_(reach), shared_{std::move(keys)} {
  time.on_known = [this] { refresh(); };
}

void Gate::set_keys(Keys keys) {
  {
    const std::scoped_lock lock(mutex_);
    shared_.keys = std::move(keys);
  }
  tell_watchers();
}

void Gate::shut() {
  is_stopping_ = true;
  tell_watchers();
}

void Gate::tell_watchers() {
  refresh();
  for (const auto& watcher : watchers_) watcher();
}

void Gate::set_senders(std::set<seats::Key> hosts, size_t room) {
  refresh();
  const std::scoped_lock lock(mutex_);
  shared_.senders = std::move(hosts);
  shared_.room = room;
}

void Gate::refresh() {
  for (Dials* dials : {&senders_dials_, &callers_dials_}) forget_dials(*dials, node_.now() - kDialsCount);
  std::erase_if(sent_away_, [this](const auto& each) { return !objection(each.second); });
  std::map<seats::Key, Error> shut_out;
  for (const auto& [host, shard] : sent_away_) shut_out.emplace(host, *objection(shard));
  for (const auto& [host, times] : senders_dials_) {
    if (times.size() >= kMostDials) shut_out.emplace(host, too_many_dials());
  }
  const TimeBounds time = time_.now();
  const std::scoped_lock lock(mutex_);
  shared_.shut_out = std::move(shut_out);
  shared_.draining = draining();
  shared_.time = time;
  shared_.wall_ms = node_.world().wall_ms();
}

Grant Gate::check_host(std::string_view token, WallMs now) const {
  const WallMs passed = now - std::min(now, shared_.wall_ms);
  const Claims claims =
      check_token(shared_.keys, token, {shared_.time.earliest + passed, shared_.time.latest + passed});
  if (claims.role != TokenRole::host)
    throw Refusal(Code::forbidden, "this is a viewer's token, and a host's is needed");
  return claims.grant;
}

void Gate::check_place(const Grant& sender) const {
  if (shared_.draining) refuse(node_drains());
  if (shared_.senders.size() < shared_.room || shared_.senders.contains(host_key(sender))) return;
  throw Refusal(Code::overloaded, fmt::format("this ingest node is full, with {} senders: use another",
                                              shared_.senders.size()));
}

Grant Gate::check_sender(std::string_view token, WallMs now) const {
  if (std::ranges::count(token, '.') != 2)
    throw Refusal(Code::unauthorized, "the stream key must be a host's token");
  const std::scoped_lock lock(mutex_);
  Grant grant = check_host(token, now);
  check_place(grant);
  if (const auto found = shared_.shut_out.find(host_key(grant)); found != shared_.shut_out.end())
    refuse(found->second);
  return grant;
}

Grant Gate::admit_sender(std::string_view token) {
  refresh();
  Grant grant = check_sender(token, shared_.wall_ms);
  senders_dials_[host_key(grant)].push_back(node_.now());
  return grant;
}

void Gate::confirm_sender(const Grant& grant) const {
  if (const auto why = objection({grant}, true)) refuse(*why);
  check_place(grant);
}

// An edge of 0.11.0 names no key, so the connection depends on them all.
std::vector<uint64_t> Gate::check_moderator(uint64_t key) const {
  std::vector<uint64_t> marks = platform_marks(shared_.keys);
  if (key < call::kLeastKeyMark) return marks;
  // The edge has taken the key, and either fleet file may be the older.
  if (std::ranges::count(marks, key) == 0)
    throw Refusal(Code::unavailable, "the ingest node does not have that platform key");
  return {key};
}

Pass Gate::admit_caller(const call::Dial& dial, size_t callers, size_t room) {
  refresh();
  if (draining()) refuse(node_drains());
  Pass pass = dial.token.empty() ? Pass{{}, check_moderator(dial.feed)}
                                 : Pass{check_host(dial.token, shared_.wall_ms)};
  if (pass.grant && pass.grant->battle && pass.grant->battle != dial.battle)
    throw Refusal(Code::forbidden, "the token is for another battle");
  reach_.look_for(dial.battle.shard);
  if (const auto why = objection(dial.battle.shard)) refuse(*why);
  if (callers >= room)
    throw Refusal(Code::overloaded, fmt::format("the ingest node is full, with {} callers", callers));
  if (!pass.grant) return pass;
  std::deque<Time>& times = callers_dials_[host_key(*pass.grant)];
  if (times.size() >= kMostDials) refuse(too_many_dials());
  times.push_back(node_.now());
  return pass;
}

std::optional<Error> Gate::objection(const Pass& pass, bool is_between_battles) const {
  if (!pass.grant) {
    const std::vector<uint64_t> marks = platform_marks(shared_.keys);
    const auto is_held = [&](uint64_t key) { return std::ranges::count(marks, key) > 0; };
    if (std::ranges::all_of(pass.platform_keys, is_held)) return std::nullopt;
    return Error{Code::unauthorized, "a platform key was removed"};
  }
  const auto signed_it = [&](const TokenKey& key) { return fingerprint(key) == pass.grant->key; };
  if (std::ranges::none_of(shared_.keys.tokens, signed_it))
    return Error{Code::unauthorized, "the key that signed the token was removed"};
  if (is_between_battles && has_expired(*pass.grant))
    return Error{Code::unauthorized, "the token has expired"};
  return std::nullopt;
}

std::optional<Error> Gate::objection(const LogId& shard) const {
  if (!reach_.cut_off_from(shard)) return std::nullopt;
  return Error{Code::unavailable, "this ingest node cannot reach the battle's stage: use another"};
}

std::string Gate::missing_signature(std::string_view stream_id, WallMs now) const {
  if (std::ranges::count(stream_id, '.') != 1) return "";
  const std::scoped_lock lock(mutex_);
  for (const TokenKey& key : shared_.keys.tokens) {
    std::string signature = absl::WebSafeBase64Escape(hmac_sha256(key.secret, stream_id));
    try {
      check_host(fmt::format("{}.{}", stream_id, signature), now);
      return signature;
    } catch (const Refusal& refusal) {
      if (refusal.error().code != Code::unauthorized) throw;
    }
  }
  throw Refusal(Code::unauthorized, "the stream ID is not the start of a valid token");
}

}  // namespace duelcast::ingest
