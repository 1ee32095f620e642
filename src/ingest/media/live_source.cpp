#include "ingest/media/live_source.h"

#include <spdlog/spdlog.h>

#include <regex>

#include "ingest/media/local_pipe.h"
#include "ingest/media/video_file.h"

namespace duelcast::ingest {
namespace {

constexpr Duration kLook = 20ms;
constexpr Duration kAtOnce = 100ms;

void tell_of_failure(std::string_view why) { spdlog::warn("waiting for the next sender: {}", why); }

std::unique_ptr<Demuxer> open_demuxer(const std::string& path, const std::stop_token& stop = {}) {
  if (is_local_pipe(path)) return std::make_unique<Demuxer>(open_local_pipe(path), nullptr);
  return std::make_unique<Demuxer>(path, stop);
}

std::unique_ptr<Demuxer> open_first(const std::string& path, bool listens) {
  while (true) {
    const Time began = steady_now();
    try {
      return open_demuxer(path);
    } catch (const Refusal& refusal) {
      // An address that cannot be listened at fails at once. A later failure is a sender's.
      if (!listens || steady_now() - began < kAtOnce) throw;
      tell_of_failure(refusal.what());
    }
  }
}

}  // namespace

void LiveSource::add(std::unique_ptr<Demuxer> demuxer) {
  const std::scoped_lock lock(mutex_);
  // Of those that have given no picture yet, only the newest stays.
  std::erase_if(senders_,
                [](const Sender& old) { return old.stream->ended() || !old.stream->has_picture(); });
  std::vector<std::weak_ptr<LiveStream>> older;
  older.reserve(senders_.size());
  for (const Sender& old : senders_) older.push_back(old.stream);
  const auto displace = [older] {
    for (const auto& old : older) {
      if (const auto stream = old.lock()) stream->end({Code::displaced, "a newer sender has taken over"});
    }
  };
  const auto tell = [](const Error& why) {
    if (why.code != Code::displaced && why.code != Code::unavailable) tell_of_failure(why.message);
  };
  const auto stream = std::make_shared<LiveStream>(
      std::move(demuxer), LiveStream::Options{.on_first_picture = displace, .on_end = tell});
  senders_.push_back({stream, std::make_shared<Playout>(stream, since_)});
  stream->start();
}

// FFmpeg's listeners take one sender each, so another listens while the last one's sender is read.
void LiveSource::keep_opening(const std::string& address, bool listens) {
  opener_ = std::jthread([=, this](const std::stop_token& stop) {
    for (bool told = false; !stop.stop_requested();
         sleep_until(steady_now() + (told ? 10 : 1) * kLook, stop)) {
      if (!listens && has_sender()) continue;
      try {
        add(open_demuxer(address, stop));
        told = false;
      } catch (const Refusal& refusal) {
        if (!std::exchange(told, true) && !stop.stop_requested()) tell_of_failure(refusal.what());
      }
    }
  });
}

bool LiveSource::has_sender() {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(senders_, [](const Sender& sender) { return !sender.stream->ended(); });
}

std::shared_ptr<Playout> LiveSource::winner() {
  const std::scoped_lock lock(mutex_);
  std::shared_ptr<Playout> newest;
  for (const auto& [stream, playout] : senders_) {
    if (stream->has_picture() && !stream->ended()) newest = playout;
  }
  return newest;
}

bool LiveSource::await_picture(bool patient) {
  for (; !winner(); std::this_thread::sleep_for(kLook)) {
    if (!patient && !has_sender()) return false;
  }
  return true;
}

void LiveSource::go_on_air() {
  const std::scoped_lock lock(mutex_);
  since_ = steady_now();
  for (auto& [stream, playout] : senders_) playout = std::make_shared<Playout>(stream, since_);
}

std::optional<Take> LiveSource::take(const Order& order, const std::stop_token& stop) {
  for (; !stop.stop_requested(); sleep_until(steady_now() + kLook, stop)) {
    const std::shared_ptr<Playout> playout = winner();
    if (auto taken = playout ? playout->take(order, stop) : std::nullopt) return taken;
    if (is_last_ && !has_sender()) throw Refusal(Code::malformed, "the video's pipe has ended");
  }
  return std::nullopt;
}

std::unique_ptr<Source> open_source(const std::string& path) {
  // swscale would warn about every frame of some formats.
  av_log_set_level(AV_LOG_ERROR);
  const bool listens = std::regex_search(path, std::regex("://.*[?&](mode=listener|listen(=[12])?)(&|$)"));
  std::unique_ptr<Demuxer> demuxer = open_first(path, listens);
  if (!demuxer->live()) return std::make_unique<VideoFile>(path, std::move(demuxer));
  auto source = std::make_unique<LiveSource>();
  source->add(std::move(demuxer));
  if (!source->await_picture(false) && !listens)
    throw Refusal(Code::malformed, path + " has no picture that can be decoded");
  if (is_local_pipe(path) && !is_named_pipe(path)) {
    source->expect_no_other();
    return source;
  }
  source->keep_opening(path, listens);
  source->await_picture(true);
  return source;
}

}  // namespace duelcast::ingest
