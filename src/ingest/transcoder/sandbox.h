#pragma once

namespace duelcast::ingest {

// From now on the process can only compute, and use the descriptors that it has. It can open no file or
// socket, run no program, and neither signal nor inspect another process. Throws Refusal.
void enter_sandbox();

}  // namespace duelcast::ingest
