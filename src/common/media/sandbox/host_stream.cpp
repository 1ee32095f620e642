#include "common/media/sandbox/host_stream.h"

#include <deque>

#include "common/media/h264/costs.h"
#include "common/media/h264/stream_decoder.h"
#include "common/media/sandbox/lease.h"
#include "common/media/tracks.h"
#include "contracts/model/deadlines.h"

namespace duelcast::decoding {
namespace {

// One for the live cuts, and the others for players that fetch older ones.
constexpr size_t kMostCursors = 3;
constexpr size_t kMostIdleCuts = 32;

using Chunks = std::span<const Bytes>;

// The cuts before its newest whose pictures a cursor keeps, since they may still be mixed.
Index cuts_kept(const Media& media) { return std::max<Index>(1, deadline::kLatePicture / media.segment()); }

bool same(Chunks a, Chunks b) {
  return std::ranges::equal(a, b, [](const Bytes& one, const Bytes& other) {
    return (one.data() == other.data() && one.size() == other.size()) || one == other;
  });
}

// How many of the path's first chunks a decoder has behind it that stands at the end of `walked`.
size_t walked_of(const Media& media, Chunks path, Chunks walked) {
  // It is in the same state after a keyframe, whatever came before. A false claim of one breaks the stream.
  const size_t least = claimed_link(media, path[0].view()).has_key ? 1 : std::max<size_t>(walked.size(), 1);
  for (size_t count = std::min(path.size() - 1, walked.size()); count >= least; --count) {
    if (same(path.first(count), walked.last(count))) return count;
  }
  return 0;
}

std::vector<Bytes> path_of(const Tile& tile) {
  std::vector<Bytes> path = tile.earlier;
  path.push_back(tile.chunk);
  return path;
}

}  // namespace

class HostStream::Cursor {
 public:
  h264::Clip pictures(const Media& media, const Path& path, const Lease::Spent& spent) {
    const std::scoped_lock lock(mutex_);
    const auto is_its = [&](const Shown& shown) { return same(shown.path, path); };
    if (std::ranges::none_of(recent_, is_its)) walk(media, path, spent);
    const Result<h264::Clip>& clip = std::ranges::find_if(recent_, is_its)->clip;
    if (!clip) throw Refusal(clip.error().code, clip.error().message);
    return *clip;
  }

 private:
  struct Shown {
    Path path;
    Result<h264::Clip> clip;
  };

  void walk(const Media& media, const Path& path, const Lease::Spent& spent) {
    // The stream would crash or hold up each further decoder too, until its next keyframe.
    if (!fatal_.empty() && fatal_.size() <= path.size() && same(fatal_, Chunks(path).first(fatal_.size())))
      std::rethrow_exception(failure_);
    size_t done = walked_of(media, path, std::exchange(walked_, {}));
    size_t reached = 0;
    const auto give_up = [&] {
      fatal_.assign(path.begin(), path.begin() + static_cast<ptrdiff_t>(reached) + 1);
      failure_ = std::current_exception();
    };
    try {
      Lease::persist([&] {
        for (reached = std::exchange(done, 0); reached < path.size(); ++reached) {
          const bool kept = reached + cuts_kept(media) + 1 >= path.size();
          if (const Word word = step(media, Chunks(path).first(reached + 1), kept, spent); word != Word::done)
            return word;
        }
        return Word::done;
      });
    } catch (const Refusal&) {
      give_up();
      throw;
    } catch (const TooSlow&) {
      give_up();
      throw;
    }
    walked_ = path;
  }

  // Decodes the path's last chunk.
  Word step(const Media& media, Chunks path, bool kept, const Lease::Spent& spent) {
    const auto kind = path.size() == 1 ? Job::Kind::first_of_stream : Job::Kind::next_of_stream;
    const Job job{kind, media, kept ? 1U : 0U, path.back().view()};
    if (kept && recent_.size() > cuts_kept(media)) recent_.pop_front();
    if (uses_decoders()) {
      if (!lease_) lease_.emplace();
      if (const Word word = lease_->try_job(job, spent); word != Word::done) return word;
    }
    Result<h264::Clip> clip = outcome_of(job);
    if (kept) recent_.push_back({{path.begin(), path.end()}, std::move(clip)});
    return Word::done;
  }

  Result<h264::Clip> outcome_of(const Job& job) {
    try {
      if (lease_) return job.shown > 0 ? lease_->pictures(lease_->outcome()) : h264::Clip();
      if (job.kind == Job::Kind::first_of_stream) in_process_.emplace();
      h264::Clip clip;
      for (const h264::Decoded& frame : in_process_.value().decode(job.media, job.input))
        clip.push_back(frame.converted());
      return clip;
    } catch (const Refusal& refusal) {
      return Error{refusal.code(), refusal.what()};
    }
  }

  std::mutex mutex_;
  std::optional<Lease> lease_;
  std::optional<h264::StreamDecoder> in_process_;
  // Empty while its decoder's state is unknown.
  Path walked_;
  // A path whose last chunk has crashed a fresh decoder or run out of time, and what that has thrown.
  Path fatal_;
  std::exception_ptr failure_;
  std::deque<Shown> recent_;
};

// The furthest that has not left the index behind.
std::optional<size_t> HostStream::place_for(const Media& media, Index index) const {
  std::optional<size_t> best;
  for (size_t i = 0; i < places_.size(); ++i) {
    if (places_[i].index <= index + cuts_kept(media) && (!best || places_[i].index > places_[*best].index))
      best = i;
  }
  return best;
}

h264::Clip HostStream::pictures(const Media& media, const Tile& tile, Index index) {
  const Path path = path_of(tile);
  std::unique_lock lock(mutex_);
  const std::optional<size_t> found = place_for(media, index);
  Place& place = found                           ? places_[*found]
                 : places_.size() < kMostCursors ? places_.emplace_back(Place{std::make_shared<Cursor>()})
                                                 : *std::ranges::min_element(places_, {}, &Place::index);
  if (!found || index >= place.index) place = {place.cursor, index, path};
  place.idle_cuts = 0;
  const std::shared_ptr<Cursor> cursor = place.cursor;
  lock.unlock();
  return cursor->pictures(media, path, [&](Duration cost) { note_cost(media, tile, index, cost); });
}

void HostStream::note_cost(const Media& media, const Tile& tile, Index index, Duration cost) {
  const bool busy = are_busy_after(cost);
  pace_.note(index, cost,
             busy ? Pace::allowed_when_busy(media, h264::cost_of_tile(media, tile)) : media.segment());
}

bool HostStream::is_behind(const Media& media, const Tile& tile, Index index) const {
  if (tile.earlier.size() < 2) return false;
  const Path path = path_of(tile);
  const std::scoped_lock lock(mutex_);
  const std::optional<size_t> found = place_for(media, index);
  if (!found) return true;
  const Path& asked = places_[*found].path;
  const bool passed = asked.size() >= path.size() && same(path, Chunks(asked).first(path.size()));
  return !passed && walked_of(media, path, asked) + 2 < path.size();
}

void HostStream::age() {
  std::vector<Place> dropped;
  const std::scoped_lock lock(mutex_);
  for (Place& place : std::exchange(places_, {}))
    (++place.idle_cuts > kMostIdleCuts ? dropped : places_).push_back(std::move(place));
}

}  // namespace duelcast::decoding
