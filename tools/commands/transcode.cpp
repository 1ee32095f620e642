#include "commands/commands.h"
#include "ingest/transcoder/child.h"
#include "ingest/transcoder/messages.h"

namespace duelcast {

// Only ingest nodes run it, so the help leaves it out.
void add_transcode(CLI::App& app) {
  app.add_subcommand(ingest::transcoding::kCommand)->group("")->callback(ingest::run_transcoder);
}

}  // namespace duelcast
