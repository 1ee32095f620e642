#include "stage/results/rewind.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace duelcast::stage {
namespace {

constexpr Duration kLookEvery = 100ms;
constexpr uint64_t kNamesAtOnce = 500;

}  // namespace

Rewind::Rewind(Term& term, const Uses& uses)
    : term_(term), uses_(uses), timer_(term.node, [this] { look(); }) {
  timer_.set_soon();
}

void Rewind::look() {
  if (!term_.state.books().eras.in_doubt) return;
  Archive& archive = uses_.archive;
  if (!archive.board().has_heard_the_stores(term_.shard)) return timer_.set_in(kLookEvery);
  const std::optional<ResultsMark> mark = archive.mark_to_go_on_from(term_.shard);
  if (!mark || !term_.went_back()) {
    // The log may have lost no result, but the era in which its last was stored.
    if (mark) term_.propose(step::BeginEra{mark->era});
    return begin_era();
  }
  // The archive first copies what another member has beyond this one.
  if (archive.stored(term_.shard) < mark->sequence) return timer_.set_in(kLookEvery);
  again_ = {};
  const uint64_t too_old = mark->sequence - std::min<uint64_t>(mark->sequence, ShardState::kMaxUnnotified);
  name_finals(*mark, std::max(term_.state.books().settled, too_old));
}

void Rewind::name_finals(const ResultsMark& mark, uint64_t after) {
  if (after >= mark.sequence || !term_.notifies()) return skip_to(mark);
  const uint64_t up_to = std::min(mark.sequence, after + kNamesAtOnce);
  uses_.archive.stored_between(
      term_.shard, after, up_to, term_.guard([this, mark, up_to](std::optional<ResultStore::Names> names) {
        if (!names) return timer_.set_in(kLookEvery);
        std::ranges::copy(std::views::values(*names), std::back_inserter(again_.finals));
        name_finals(mark, up_to);
      }));
}

void Rewind::skip_to(const ResultsMark& mark) {
  const auto ids = std::views::keys(term_.state.by_id());
  uses_.archive.stored_among(
      {ids.begin(), ids.end()}, term_.guard([this, mark](std::optional<std::vector<Battle>> stored) {
        if (!stored) return timer_.set_in(kLookEvery);
        spdlog::error(
            "the log of shard {} has gone back: it goes on after its stored results, and "
            "battles without a final end as lost",
            term_.shard.log);
        // The steps of one turn are one entry, so no crash leaves only some of them.
        term_.propose(step::BeginEra{mark.era});
        term_.propose(std::exchange(again_, {}));
        term_.propose(step::SkipResults{mark.sequence, std::move(*stored), term_.notifies()});
        begin_era();
      }));
}

void Rewind::begin_era() { term_.propose(step::BeginEra{uses_.replica.status()[term_.shard.log].term}); }

}  // namespace duelcast::stage
