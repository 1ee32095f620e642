#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace duelcast::ingest {

// Notices when MPEG-TS gives one of its tracks another codec. FFmpeg keeps to the first that it has read.
class TrackTypes {
 public:
  // Takes all the stream's bytes in order, however they are cut.
  void read(std::string_view bytes);
  bool changed() const { return changed_; }

 private:
  void read_packet(std::string_view packet);
  void read_table(std::string_view table);

  std::string unread_;
  // By PID.
  std::map<size_t, size_t> types_;
  bool changed_ = false;
};

}  // namespace duelcast::ingest
