#pragma once

#include <map>
#include <string>
#include <utility>

#include "base/error.h"

namespace duelcast::ingest {

// The server's side of RTMP, as far as a sender needs it. It does no I/O, and gives the media as FLV.
class RtmpSession {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    // These two may throw Refusal.
    virtual void on_publish(std::string_view key) = 0;
    virtual void on_flv(std::string_view bytes) = 0;
    // The stream has ended, and another may be published.
    virtual void on_unpublish() = 0;
    virtual void on_pong() = 0;
  };

  explicit RtmpSession(Listener& listener) : listener_(listener) {}

  // Any bytes at all. After a Refusal, which it throws, it must get no more.
  void receive(std::string_view bytes);
  // Says why the connection is about to close, if the sender can understand that yet.
  void refuse(const Error& why);
  // Enhanced RTMP's reconnect request. To a sender that lacks it, it is a status of no meaning.
  void ask_to_move();
  void ping();
  std::string take_output() { return std::exchange(output_, {}); }

 private:
  enum class State : uint8_t { greeting, confirming, commands, publishing, unpublished };
  // Messages come in chunks, and those of several chunk streams take turns.
  struct ChunkStream {
    uint32_t time = 0;
    uint32_t time_step = 0;
    bool long_time = false;
    uint32_t length = 0;
    uint8_t type = 0;
    std::string message;
  };

  // These use up the start of `input`, or say that it is too short.
  bool step(std::string_view& input);
  bool read_header(std::string_view& input);
  bool read_payload(std::string_view& input);

  void take_message(const ChunkStream& stream, std::string_view message);
  void take_event(std::string_view message);
  void take_command(std::string_view message);
  void take_media(uint8_t type, uint32_t time, std::string_view message);
  void send(uint8_t type, std::string_view message, uint32_t message_stream = 0);
  void send_status(std::string_view level, std::string_view code, std::string_view description);

  Listener& listener_;
  State state_ = State::greeting;
  std::string input_;
  std::string output_;
  std::map<uint32_t, ChunkStream> streams_;
  // Of all unfinished messages.
  size_t held_bytes_ = 0;
  uint32_t chunk_size_ = 128;
  // The chunk whose payload is being read.
  ChunkStream* reading_ = nullptr;
  size_t payload_left_ = 0;
  // These wrap.
  uint32_t received_ = 0;
  uint32_t acknowledged_ = 0;
  uint32_t window_ = 2'500'000;
};

}  // namespace duelcast::ingest
