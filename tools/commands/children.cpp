#include "commands/commands.h"
#include "common/media/sandbox/decoder.h"
#include "common/media/sandbox/desk.h"
#include "ingest/srt/child.h"
#include "ingest/srt/messages.h"
#include "ingest/transcoder/child.h"
#include "ingest/transcoder/messages.h"
#include "ingest/webrtc/child.h"
#include "ingest/webrtc/messages.h"

namespace duelcast {

// Only nodes run these, so the help leaves them out.
void add_children(CLI::App& app) {
  app.add_subcommand(ingest::transcoding::kCommand)->group("")->callback(ingest::run_transcoder);
  app.add_subcommand(ingest::srt::kCommand)->group("")->callback(ingest::srt::run_child);
  app.add_subcommand(webrtc::kCommand)->group("")->callback(webrtc::run_child);
  app.add_subcommand(decoding::kCommand)->group("")->callback(decoding::run_decoder);
}

}  // namespace duelcast
