// A host's H.264 video track: a list of frames in Annex B, as docs/protocol.md defines it.
#pragma once

#include "common/media/h264/encoder.h"
#include "common/media/h264/picture_room.h"
#include "common/media/sound/samples.h"

namespace duelcast::h264 {

Encoding chunk_encoding(int fps, Rect bounds);

// Pictures of one size, encoded as a chunk of about the top rung's bytes at most. The sound is a span,
// or empty.
Bytes make_chunk(const Media& media, const Clip& pictures, const sound::Samples& sound = {});

// In all its frames before cropping, by its headers. 0 if those are damaged.
size_t pixels_in(std::string_view chunk);

// The frames of a track. Throws Refusal if its headers break the format's rules or limits. It decodes no
// video.
std::vector<std::string_view> read_frames(const Media& media, std::string_view track);

// Gives the pictures that a segment of `shown` frames needs: at most that many, or for a held tile the last.
// Throws Refusal at any sign of damage, since decoders differ in how they would conceal it.
void decode_chunk(const Media& media, std::string_view chunk, size_t shown, bool held,
                  const std::function<void(const Picture&)>& take,
                  const PictureRoom& room = room_on_the_heap);

}  // namespace duelcast::h264
