// What a node and one of its decoders share. Both run the same program, so none of it is a format.
#pragma once

#include <bitset>
#include <optional>

#include "base/descriptor.h"
#include "common/media/h264/picture.h"
#include "contracts/model/media.h"

namespace duelcast::decoding {

// The program's command that runs a decoder.
inline constexpr const char* kCommand = "decode";

// A decoder decodes each frame into a *slot* of the shared memory, and the node reads it there.
inline constexpr size_t kSlots = 512;
using Slots = std::bitset<kSlots>;

struct Job {
  // The last two are for a stream's chunks: one that starts afresh, and one that goes on from the last.
  enum class Kind : uint8_t { pictures, held_picture, sound, first_of_stream, next_of_stream };

  Kind kind = Kind::pictures;
  Media media;
  // The most pictures to give. A stream's chunk gives all that it shows, unless this is 0.
  uint64_t shown = 0;
  std::string_view input;
  // The slots that the node still reads.
  std::vector<uint16_t> lent{};
};

// Where a picture lies.
struct Placed {
  struct Plane {
    uint32_t offset = 0;
    uint16_t stride = 0;
  };

  uint16_t slot = 0;
  uint16_t width = 0;
  uint16_t height = 0;
  std::array<Plane, 3> planes{};
};

struct Outcome {
  // The job's time on a core.
  uint32_t cost_us = 0;
  // Empty unless the input is damaged.
  std::string damage;
  std::vector<Placed> pictures;
  std::string sound;
};

// Each is one byte, so a process that dies leaves none half said.
enum class Word : uint8_t {
  // From the node. After `crashed`, `slow` or `killed`, jobs are ignored until `restart`.
  job,
  restart,
  // From the decoder.
  done,
  crashed,
  // The job has used up Pace::most_for_a_chunk.
  slow,
  // Or stopped, or out of memory, which says nothing about the input either.
  killed,
  // The other end has closed.
  gone,
};

// Memory that holds one message and the slots, and a socket that says whose turn it is.
class Desk {
 public:
  // Both throw std::system_error.
  static Descriptor new_memory();
  Desk(const Descriptor& memory, Descriptor socket);

  void say(Word word) const;
  Word hear() const;
  bool has_word_within(Duration time) const;
  // Waits until the far end of its own socket closes or that descriptor has input, and gives whether its own
  // is still open.
  bool outlasts(const Descriptor& other) const;

  // Those that follow throw Refusal for what does not fit.
  void put_message(std::string_view message) const;
  // A copy, since the other side can write at any time.
  std::string message() const;
  // The other side can write its pixels at any time too, so nothing but pixels may depend on them.
  h264::Picture picture_at(const Placed& placed) const;

  uint8_t* slot(size_t number) const;
  // Nothing if it lies in no slot.
  std::optional<Placed> place_of(const h264::Picture& picture) const;

 private:
  struct Memory;

  std::shared_ptr<Memory> memory_;
  Descriptor socket_;
};

}  // namespace duelcast::decoding
