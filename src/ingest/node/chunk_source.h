#pragma once

#include "base/bytes.h"
#include "base/error.h"
#include "contracts/model/media.h"
#include "ingest/passing.h"

namespace duelcast::ingest {

// One sender's media as chunks, whatever its protocol and however they are made. A source has any number of
// *outputs*, each with the media of a battle. All calls, either way, are on the node's thread.
class ChunkSource {
 public:
  // How the battles would like an output's next chunks.
  struct Advice {
    // The highest that her picture is needed for.
    size_t rung = kRungs - 1;
    // As Chunker takes them. The spare time counts once.
    Duration spare{};
    Index offset = 0;
    Permit permit{};

    bool operator==(const Advice&) const = default;
  };
  struct Chunk {
    uint32_t number = 0;
    // She sent nothing of it sooner. It is by `now`, and no earlier than the output's start.
    Time sent;
    Bytes bytes;
    // `none` for a chunk of her own stream, which was made under that Permit::number.
    Hindrance hindrance = Hindrance::no_permit;
    uint32_t permit = 0;
    // As `sent`, for its sound alone.
    Time sound_sent = sent;
    // Otherwise her encoder is working off a backlog, so it may be from under any bar.
    bool is_dated = true;
  };
  // It hears nothing from within a call of the source, nor after `close`.
  class Listener {
   public:
    virtual ~Listener() = default;
    // The stream has proved that it can be shown.
    virtual void on_first_picture() = 0;
    virtual void on_chunk(uint64_t output, const Chunk& chunk) = 0;
    virtual void on_ended(const Error& why) = 0;
  };

  virtual ~ChunkSource() = default;

  // Once, before all else.
  virtual void open(Listener& listener) = 0;
  // The output gets chunks of what she sends from now on, and of nothing earlier.
  virtual void start(uint64_t output, const Media& media) = 0;
  virtual void advise(uint64_t output, const Advice& advice) = 0;
  virtual void stop(uint64_t output) = 0;
  // Asks her encoder to dial again while it goes on sending here, if the protocol can.
  virtual void ask_to_move() = 0;
  // Ends her connection, and tells her why if the protocol can.
  virtual void close(const Error& why) = 0;

  // Since her connection last showed that she is there.
  virtual Duration silence() const = 0;
  // The source's own clock, which need not keep step with the node's.
  virtual Time now() const = 0;
};

}  // namespace duelcast::ingest
