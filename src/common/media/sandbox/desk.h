// What a node and one of its decoders share. Both run the same program, so none of it is a format.
#pragma once

#include "base/descriptor.h"
#include "common/media/h264/picture.h"
#include "contracts/model/media.h"

namespace duelcast::decoding {

// The program's command that runs a decoder.
inline constexpr const char* kCommand = "decode";

struct Job {
  enum class Kind : uint8_t { pictures, held_picture, sound };

  Kind kind = Kind::pictures;
  Media media;
  uint64_t shown = 0;
  std::string_view input;
};

struct Outcome {
  // Empty unless the input is damaged.
  std::string damage;
  // The widths and heights of the pictures on the desk.
  std::vector<std::pair<uint16_t, uint16_t>> pictures;
  std::string sound;
};

// Each is one byte, so a process that dies leaves none half said.
enum class Word : uint8_t {
  // From the node. After `crashed` or `killed`, jobs are ignored until `restart`.
  job,
  restart,
  // From the decoder.
  done,
  crashed,
  // Or out of memory, which says nothing about the input either.
  killed,
  // The other end has closed.
  gone,
};

// Memory that holds one message and its pictures, and a socket that says whose turn it is.
class Desk {
 public:
  // Both throw std::system_error.
  static Descriptor new_memory();
  Desk(const Descriptor& memory, Descriptor socket);

  void say(Word word) const;
  Word hear() const;
  bool has_word_within(Duration time) const;
  // Waits until the far end of its own socket or of that one closes, and gives whether its own is still open.
  bool outlasts(const Descriptor& socket) const;

  // Those that follow throw Refusal for what does not fit.
  void put_message(std::string_view message) const;
  // A copy, since the other side can write at any time.
  std::string message() const;
  // It moves `offset` on to the next picture.
  h264::Picture picture_at(size_t& offset, int width, int height) const;

 private:
  struct Memory;

  std::shared_ptr<Memory> memory_;
  Descriptor socket_;
};

}  // namespace duelcast::decoding
