#pragma once

#include "edge/sending/transit.h"
#include "edge/viewers/auto_size.h"
#include "edge/viewers/layout_choice.h"

namespace duelcast {

// Chooses the size that a viewer is sent. A fixed size is what it asked for. An automatic one is the least of
// that, of what its path carries and of what the mixers allow.
class SizeChoice {
 public:
  enum class Occasion : uint8_t {
    join,
    tap,
    // A picture has been sent.
    picture,
    // The path holds the next one up for too long.
    strain,
    // The mixers have no room for the size that was chosen.
    refusal
  };

  // The join or the tap that is now in force.
  void ask(Layout asked);
  void allow(delivery::SizeLimit limit) { limit_ = limit; }

  // Null for a fixed size.
  AutoSize* automatic() const { return auto_size_.get(); }
  // The size in force as it was asked for, with this focus.
  Layout asked(Focus focus) const { return {focus, asked_}; }
  // Whether no picture can lead to another size than this.
  bool settled(Layout current) const {
    return !auto_size_ || (limit_.allows(current.size) && current.rung() >= asked_ % kRungs);
  }
  // `rung` is the one being sent.
  Layout choose(Time now, Occasion occasion, const Battle& battle, Layout asked, size_t rung,
                const Transit& path) const;

 private:
  std::unique_ptr<AutoSize> auto_size_;
  Size asked_ = 0;
  // As of the last picture.
  delivery::SizeLimit limit_;
};

}  // namespace duelcast
