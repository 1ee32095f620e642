#include "ingest/transcoder/child.h"

#include <sys/prctl.h>

#include "base/allocator.h"
#include "common/media/feed_size.h"
#include "common/media/sandbox/sandbox.h"
#include "ingest/child_limits.h"
#include "ingest/media/chunker.h"
#include "ingest/media/playout.h"
#include "ingest/transcoder/channel.h"
#include "ingest/transcoder/messages.h"

namespace duelcast::ingest {
namespace transcoding {
namespace {

// The sender's pipe, as the node passes it on.
class CarriedPipe final : public Pipe {
 public:
  size_t read(std::span<char> room) override {
    if (unread_.empty()) {
      const Piece piece = channel_.receive<Piece>().value_or(Piece());
      lost_ |= piece.follows_loss;
      unread_ = piece.bytes;
    }
    const size_t count = unread_.view().copy(room.data(), room.size());
    unread_ = unread_.slice(count);
    return count;
  }
  bool take_loss() override { return std::exchange(lost_, false); }
  Duration delay() const override { return Duration(head_.delay_us); }
  Time answered() const override { return answered_; }
  // The node closes the real pipe once it has heard why.
  void close(const Error& /*why*/) override {}

  const char* format() const { return head_.format.c_str(); }
  void set_answered(Time answered) { answered_ = answered; }

 private:
  Channel channel_{Descriptor(kStreamSocket)};
  const Head head_ = channel_.receive<Head>().value_or(Head());
  Bytes unread_;
  bool lost_ = false;
  std::atomic<Time> answered_ = kLongAgo;
};

// A thread that makes chunks for as long as the object lives.
class Encoder {
 public:
  Encoder(std::shared_ptr<LiveStream> stream, std::shared_ptr<Troubles> troubles, const Start& start,
          Channel& node)
      : stream_(std::move(stream)),
        start_(start),
        node_(node),
        chunker_(playout_, start.media, std::move(troubles)),
        thread_(std::bind_front(&Encoder::run, this)) {}

  void follow(const Advice& advice) {
    rung_ = advice.rung;
    chunker_.advise(Duration(advice.spare_us));
    chunker_.align(advice.offset);
    playout_.allow(advice.permit);
  }

  Time ran() const { return playout_.taker_ran(); }

 private:
  void run(const std::stop_token& stop) {
    try {
      while (const auto chunk = chunker_.next(feed_size_for(start_.media, rung_), stop)) {
        const Playout::Taken& taken = playout_.taken();
        const auto us = [this](Time sent) { return static_cast<uint64_t>((sent - began_).count()); };
        node_.send(Report(Made{start_.encoder, chunker_.number(), us(taken.oldest), *chunk, taken.hindrance,
                               taken.permit, us(chunker_.sound_sent()), chunker_.is_dated()}));
      }
    } catch (const Refusal& refusal) {
      stream_->end(refusal.error());
    } catch (const std::bad_alloc&) {
      stream_->end({Code::overloaded, "there is no memory for the stream"});
    }
  }

  std::shared_ptr<LiveStream> stream_;
  const Start start_;
  Channel& node_;
  const Time began_ = steady_now();
  Playout playout_{stream_, began_};
  Chunker chunker_;
  std::atomic<size_t> rung_ = kRungs - 1;
  std::jthread thread_;
};

class Child {
 public:
  explicit Child(Channel& node) : node_(node) {
    const auto on_first_picture = [&node] { node.send(Report(FirstPicture())); };
    const auto on_end = [&node](const Error& why) { node.send(Report(why)); };
    stream_ = std::make_shared<LiveStream>(std::make_unique<Demuxer>(pipe_, pipe_->format()),
                                           LiveStream::Options{true, on_first_picture, on_end, troubles_});
    stream_->start();
  }

  // It leaves without waiting for its threads, since FFmpeg may hang in one.
  [[noreturn]] void serve() {
    while (const auto order = node_.receive<Order>())
      std::visit([this](const auto& each) { obey(each); }, *order);
    _exit(0);
  }

 private:
  void obey(const Start& start) { encoders_.try_emplace(start.encoder, stream_, troubles_, start, node_); }
  void obey(const Advice& advice) { encoders_.at(advice.encoder).follow(advice); }
  void obey(const Stop& stop) { encoders_.erase(stop.encoder); }
  void obey(const Pulse& pulse) {
    pipe_->set_answered(steady_now() - Duration(pulse.unanswered_us));
    if (has_a_stuck_thread()) return;
    node_.send(Report(Counts{troubles_->losses.exchange(0), troubles_->sound_gaps.exchange(0),
                             troubles_->frames_left_out.exchange(0), troubles_->frames_decoded.exchange(0)}));
  }

  bool has_a_stuck_thread() const {
    const Time recently = steady_now() - kStuckAfter;
    return stream_->decoder_ran() < recently ||
           std::ranges::any_of(encoders_, [&](const auto& each) { return each.second.ran() < recently; });
  }

  Channel& node_;
  std::shared_ptr<CarriedPipe> pipe_ = std::make_shared<CarriedPipe>();
  std::shared_ptr<Troubles> troubles_ = std::make_shared<Troubles>();
  std::shared_ptr<LiveStream> stream_;
  std::map<uint64_t, Encoder> encoders_;
};

}  // namespace
}  // namespace transcoding

void run_transcoder() {
  prctl(PR_SET_NAME, transcoding::kCommand);
  limit_memory(size_t{3} << 30U);
  av::silence_log();
  keep_freed_memory();
  Channel node{Descriptor(transcoding::kControlSocket)};
  try {
    enter_sandbox();
  } catch (const Refusal& refusal) {
    node.send(transcoding::Report(refusal.error()));
    _exit(1);
  }
  transcoding::Child(node).serve();
}

}  // namespace duelcast::ingest
