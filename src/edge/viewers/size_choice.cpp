#include "edge/viewers/size_choice.h"

namespace duelcast {
namespace {

// The highest rung whose segments the path would carry with time to spare. The lowest, until that is known.
size_t rung_that_fits(const Media& media, const PathPace& path) {
  size_t rung = kRungs - 1;
  while (rung > 0 && !path.fits(media.segment_budget(rung), media.segment())) --rung;
  return rung;
}

}  // namespace

void SizeChoice::ask(Layout asked) {
  if (!is_auto(asked)) auto_size_.reset();
  if (is_auto(asked) && !auto_size_) auto_size_ = std::make_unique<AutoSize>();
  asked_ = asked.size;
}

Layout SizeChoice::choose(Time now, Occasion occasion, const Battle& battle, Layout asked, size_t rung,
                          const Transit& path) const {
  if (!is_auto(asked)) return asked;
  const Media& media = battle.spec.media;
  const size_t fits = rung_that_fits(media, path.pace());
  switch (occasion) {
    case Occasion::join:
      return resolve_size(battle, asked, fits);
    case Occasion::tap:
      // It keeps the rung that was found. What is mixed anyway is known only of the old focus.
      return resolve_size(battle, asked, rung, {limit_.top_rung});
    case Occasion::picture:
      // It rises a size at a time, as a buffer on the way can make a slow path look fast to a small segment.
      for (size_t up = rung + 1; up <= std::min(auto_size_->reach(now), fits); ++up) {
        if (auto_size_->wary(now) &&
            !path.pace().surely_carries(media.segment_budget(up), media.segment_budget(rung), path.unproven(),
                                        media.segment()))
          break;
        if (const Layout next = resolve_size(battle, asked, up, limit_); next.rung() > rung) return next;
      }
      return resolve_size(battle, asked, rung, limit_);
    case Occasion::strain:
      return resolve_size(battle, asked, std::min(rung - 1, fits), limit_);
    case Occasion::refusal:
      break;
  }
  return smallest_like(battle, asked);
}

}  // namespace duelcast
