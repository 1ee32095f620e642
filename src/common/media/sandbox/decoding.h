// Decodes hosts' chunks, in this process or in *decoders*: child processes that have no secret and can reach
// nothing else. The results are the same. All of it is thread-safe.
#pragma once

#include <functional>

#include "common/media/h264/picture.h"
#include "common/media/sound/samples.h"

namespace duelcast::decoding {

// From now on decoders do the work. So many start at once, and more whenever all are busy.
void use_decoders(size_t count);

// As h264::decode_chunk and sound::decode_host_track. What crashes a fresh decoder counts as damaged. They
// throw other exceptions than Refusal if no decoder runs.
void pictures_of(const Media& media, std::string_view chunk, size_t shown, bool held,
                 const std::function<void(const h264::Picture&)>& take);
sound::Samples sound_of(const Media& media, std::string_view track);

}  // namespace duelcast::decoding
