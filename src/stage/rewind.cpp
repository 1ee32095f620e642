#include "stage/rewind.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace duelcast::stage {
namespace {

constexpr Duration kLookEvery = 500ms;

}  // namespace

Rewind::Rewind(Term& term) : term_(term), timer_(term.node, [this] { look(); }) { timer_.set_soon(); }

// The archive first copies what another member has beyond this one.
void Rewind::look() {
  Archive& archive = term_.services.archive;
  const uint64_t mark = archive.highest_known_mark(term_.shard);
  if (!term_.went_back() || archive.stored(term_.shard) < mark) return timer_.set_in(kLookEvery);
  const auto ids = std::views::keys(term_.state.by_id());
  archive.stored_among({ids.begin(), ids.end()},
                       term_.guard([this, mark](std::optional<std::vector<Battle>> stored) {
                         timer_.set_in(kLookEvery);
                         if (!stored) return;
                         spdlog::error(
                             "the log of shard {} has gone back: it goes on after its stored results, and "
                             "battles without a final end as lost",
                             term_.shard.log);
                         term_.propose(step::SkipResults{mark, std::move(*stored), term_.notifies()});
                       }));
}

}  // namespace duelcast::stage
