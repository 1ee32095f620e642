// A host's sound track: Opus packets, as docs/protocol.md defines it.
#pragma once

#include "common/media/sound/samples.h"

namespace duelcast::sound {

Bytes make_host_track(const Samples& span);

// Throws Refusal if it breaks the format's rules or limits. It decodes nothing.
void check_host_track(const Media& media, std::string_view track);

// Its span, with silence where it has no packet. Throws Refusal for damage.
Samples decode_host_track(const Media& media, std::string_view track);

}  // namespace duelcast::sound
