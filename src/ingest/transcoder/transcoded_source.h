#pragma once

#include "ingest/node/chunk_source.h"
#include "ingest/transcoder/transcoder.h"
#include "runtime/node/node.h"

namespace duelcast::ingest {

// The chunks that a transcoder makes of a pipe.
class TranscodedSource final : public ChunkSource {
 public:
  // What those of a node share.
  class Surroundings {
   public:
    // From any thread: has the node's thread run it.
    using Post = std::function<void(std::function<void()>)>;

    Surroundings(Node& node, Post post);
    // From now on a source's destructor waits for its threads. Until then a worker does.
    void wind_up() { winding_up_ = true; }

   private:
    friend class TranscodedSource;

    Node& node_;
    Post post_;
    bool winding_up_ = false;
    uint64_t& losses_;
    uint64_t& sound_gaps_;
    uint64_t& frames_left_out_;
    uint64_t& frames_decoded_;
  };

  // `format` is the pipe's container, as FFmpeg names it.
  TranscodedSource(Surroundings& surroundings, std::shared_ptr<Pipe> pipe, const char* format)
      : surroundings_(surroundings), pipe_(std::move(pipe)), format_(format) {}
  ~TranscodedSource() override;

  void open(Listener& listener) override;
  void start(uint64_t output, const Media& media) override;
  void advise(uint64_t output, const Advice& advice) override;
  void stop(uint64_t output) override;
  void ask_to_move() override { pipe_->ask_to_move(); }
  void close(const Error& why) override;
  Duration silence() const override;
  Time now() const override;

 private:
  void pulse();
  void take(const transcoding::FirstPicture& /*news*/) { listener_->on_first_picture(); }
  void take(const transcoding::Made& made);
  void take(const transcoding::Counts& counts);
  void take(const Error& why) { listener_->on_ended(why); }

  Surroundings& surroundings_;
  std::shared_ptr<Pipe> pipe_;
  const char* format_;
  Listener* listener_ = nullptr;
  // Reports that are on their way to the node's thread are dropped once this has gone.
  std::shared_ptr<bool> is_open_;
  std::shared_ptr<Transcoder> transcoder_;
  // When each output was started.
  std::map<uint64_t, Time> began_;
  int unanswered_pulses_ = 0;
  Timer pulse_{surroundings_.node_, [this] { pulse(); }};
};

}  // namespace duelcast::ingest
