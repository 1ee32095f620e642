#include "stage/state/revisions.h"

#include "base/hash.h"

namespace duelcast::stage {
namespace {

// With the ID in it, one battle's tag is none of another's.
uint64_t stamp_of(const BattleId& id, uint64_t leader) { return mix64(hash64(to_string(id)), leader); }

command::Tag as_created(const BattleId& id) { return {0, stamp_of(id, 0)}; }

Refusal out_of_order(const Thing& thing, bool has_tag) {
  if (has_tag) {
    return {Code::precondition_failed,
            "If-Match is not from after the last call about " + to_string(thing) +
                ": if you still want this change, send it with this answer's ETag"};
  }
  return {Code::precondition_required,
          to_string(thing) +
              " may have had a call, so this one needs the header If-Match, with the battle's ETag"};
}

// A caller may go by these refusals, though the battle can change so that an earlier attempt would be served.
bool counts_as_command(Code refusal, const Thing& thing) {
  return refusal == Code::conflict || (refusal == Code::unknown_host && thing.kind == Thing::Kind::seat);
}

}  // namespace

void Revisions::guard(const Battle& battle, const command::Command& command,
                      const std::optional<command::Tag>& seen, uint64_t leader,
                      const std::function<void()>& run) {
  const std::optional<Thing> thing = thing_of(command);
  if (!thing) return run();
  // Formats before 9 kept no revisions, so any thing of such a battle may have had a command.
  const bool dated = seen || battle.ballot.kinds_apart;
  try {
    if (!(dated && is_current(battle.id, *thing, seen)) && !wish_holds(battle, command))
      throw out_of_order(*thing, seen.has_value());
    run();
  } catch (const Refusal& refusal) {
    if (counts_as_command(refusal.code(), *thing)) raise(battle.id, *thing, leader);
    throw;
  }
  raise(battle.id, *thing, leader);
}

command::Tag Revisions::tag(const BattleId& id) const {
  return last_tags.empty() ? as_created(id) : last_tags.back();
}

bool Revisions::is_current(const BattleId& id, const Thing& thing,
                           const std::optional<command::Tag>& seen) const {
  const command::Tag tag = seen.value_or(as_created(id));
  const auto gave = [&](const command::Tag& last) {
    return last.stamp == tag.stamp && tag.revision <= last.revision;
  };
  if (tag != as_created(id) && std::ranges::none_of(last_tags, gave)) return false;
  const auto found = things.find(thing);
  return (found != things.end() ? found->second : forgotten) <= tag.revision;
}

void Revisions::raise(const BattleId& id, const Thing& thing, uint64_t leader) {
  const command::Tag next{tag(id).revision + 1, stamp_of(id, leader)};
  if (!last_tags.empty() && last_tags.back().stamp == next.stamp) last_tags.pop_back();
  last_tags.push_back(next);
  if (last_tags.size() > kMostLeaders) last_tags.erase(last_tags.begin());
  things[thing] = next.revision;
  if (things.size() > kMostThings) {
    const auto oldest = std::ranges::min_element(things, {}, [](const auto& entry) { return entry.second; });
    forgotten = things.extract(oldest).mapped();
  }
}

}  // namespace duelcast::stage
