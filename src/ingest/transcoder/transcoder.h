#pragma once

#include <atomic>
#include <thread>

#include "ingest/media/pipe.h"
#include "ingest/transcoder/channel.h"
#include "ingest/transcoder/messages.h"

namespace duelcast::ingest {

// The node's end of one sender's *transcoder*: a child process that reads, decodes and encodes her stream.
// That process has no secret and can reach nothing but this object, so a bug that her media sets off in
// FFmpeg costs only her stream. Nothing that it reports is trusted.
class Transcoder {
 public:
  // Is called on threads of the object's own.
  using Listener = std::function<void(transcoding::Report)>;

  // Throws std::system_error if the machine has no descriptor or thread to spare.
  Transcoder(std::shared_ptr<Pipe> pipe, const char* format, Listener listener);

  // It never waits. A transcoder that no longer takes its orders ends.
  void order(const transcoding::Order& order);
  // Kills the process. The destructor does that too, and waits for it.
  void stop();
  // When the last of her bytes came.
  Time heard() const { return heard_; }
  // Whether the process has stopped taking her bytes.
  bool is_reader_stuck() const;

 private:
  struct Link {
    Channel own;
    Descriptor childs;
  };
  static Link new_link();

  void carry_stream(const char* format, const std::stop_token& stop);
  void supervise(const std::stop_token& stop);
  // Gives the cause of their end.
  Error pass_reports_on();

  std::shared_ptr<Pipe> pipe_;
  Listener listener_;
  std::atomic<Time> heard_ = kLongAgo;
  std::atomic<bool> handing_over_ = false;
  Link stream_ = new_link();
  Link control_ = new_link();
  std::jthread carrier_;
  std::jthread supervisor_;
};

}  // namespace duelcast::ingest
