// Decodes hosts' chunks, in this process or in *decoders*: child processes that have no secret and can reach
// nothing else. The results are the same. All of it is thread-safe.
#pragma once

#include "common/media/h264/picture.h"
#include "common/media/sandbox/host_stream.h"
#include "common/media/sound/samples.h"

namespace duelcast::decoding {

// From now on decoders do the work. So many start at once, and more as they are taken. They work for so
// many mixing threads.
void use_decoders(size_t count, size_t threads = SIZE_MAX);

// Both throw Refusal for damage. What crashes a fresh decoder counts as that. They throw TooSlow for what
// takes too long, and other exceptions if no decoder runs.
//
// Gives the pictures that a segment of `frames` needs: at most that many, or for a held tile the last. They
// have one size, and depend on the tile alone. `stream` only saves work, and `index` is the cut's.
h264::Clip pictures_of(const Media& media, const Tile& tile, size_t frames, HostStream& stream, Index index);
sound::Samples sound_of(const Media& media, std::string_view track);

}  // namespace duelcast::decoding
