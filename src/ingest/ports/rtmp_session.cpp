// By Adobe's specifications of RTMP 1.0, AMF 0 and FLV 10.1, and Veovera's of Enhanced RTMP.
#include "ingest/ports/rtmp_session.h"

#include <algorithm>
#include <array>
#include <bit>

namespace duelcast::ingest {
namespace {

using namespace std::string_literals;

constexpr char kVersion = 3;
constexpr size_t kHandshakeBytes = 1536;
constexpr uint32_t kLongTime = 0xffffff;
// What this side sends is cut at the size that holds until another is set.
constexpr size_t kOwnChunkSize = 128;
constexpr uint32_t kMediaStream = 1;
constexpr double kCanReconnect = 1;

constexpr size_t kMostChunkStreams = 32;
// Before and after the sender has shown its key.
constexpr size_t kMostStrangersBytes = 16 << 10;
constexpr size_t kMostHeldBytes = 8 << 20;

enum Type : uint8_t {
  kSetChunkSize = 1,
  kAbort = 2,
  kAcknowledgement = 3,
  kUserControl = 4,
  kWindowSize = 5,
  kPeerBandwidth = 6,
  kSound = 8,
  kVideo = 9,
  kAmf3Command = 17,
  kCommand = 20,
  kAggregate = 22,
};
enum Event : uint8_t { kStreamBegin = 0, kPing = 6, kPong = 7 };
enum Marker : char { kNumber = 0, kText = 2, kObject = 3, kNull = 5, kObjectEnd = 9 };

void require(bool holds, const char* problem) {
  if (!holds) throw Refusal(Code::malformed, problem);
}

std::string_view take(std::string_view& bytes, size_t count) {
  require(count <= bytes.size(), "an RTMP message is cut short");
  const std::string_view taken = bytes.substr(0, count);
  bytes.remove_prefix(count);
  return taken;
}

uint64_t take_number(std::string_view& bytes, size_t count) {
  uint64_t number = 0;
  for (const char byte : take(bytes, count)) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

std::string big_endian(uint64_t number, size_t count) {
  std::string bytes;
  while (count-- > 0) bytes += static_cast<char>(number >> 8 * count);
  return bytes;
}

// Of AMF 0, a sender's commands need only what comes before their first object.
std::string_view take_text(std::string_view& bytes) {
  require(take(bytes, 1)[0] == kText, "an RTMP command lacks a name");
  return take(bytes, take_number(bytes, 2));
}

std::string amf_name(std::string_view name) { return big_endian(name.size(), 2).append(name); }
std::string amf(std::string_view text) { return char{kText} + amf_name(text); }
std::string amf(double number) { return char{kNumber} + big_endian(std::bit_cast<uint64_t>(number), 8); }

std::string amf_object(std::initializer_list<std::pair<std::string_view, std::string>> fields) {
  std::string object(1, kObject);
  for (const auto& [name, value] : fields) object += amf_name(name) + value;
  return object + amf_name("") + char{kObjectEnd};
}

std::string status(std::string_view level, std::string_view code, std::string_view description) {
  return amf_object({{"level", amf(level)}, {"code", amf(code)}, {"description", amf(description)}});
}

[[noreturn]] void refuse_codec(std::string name) {
  std::erase_if(name, [](char letter) { return letter < ' ' || letter > '~'; });
  throw Refusal(Code::unsupported, "the stream has the codec " + name + ": send H.264 and AAC");
}

// Whether it is media of the first track of its kind. Throws Refusal for a codec that is not taken.
bool is_of_first_track(uint8_t type, std::string_view message) {
  constexpr int kEnhancedSound = 9;
  // Sound's MultichannelConfig names the speakers, and video's Metadata the colours.
  constexpr int kDescription = 4;
  constexpr int kMoreSoundTracks = 5;
  constexpr int kMoreVideoTracks = 6;
  const auto head = static_cast<uint8_t>(message[0]);
  const int low = head & 15;
  const int high = head >> 4;
  if (type == kVideo ? high >= 8 : high == kEnhancedSound) {
    if (low == kDescription || low == (type == kVideo ? kMoreVideoTracks : kMoreSoundTracks)) return false;
    refuse_codec(std::string(message.substr(1, 4)));
  }
  // FFmpeg names the older codecs.
  if (type == kVideo && low == 12) refuse_codec("hevc");
  return true;
}

}  // namespace

void RtmpSession::receive(std::string_view bytes) {
  input_ += bytes;
  std::string_view rest = input_;
  while (step(rest)) continue;
  input_.erase(0, input_.size() - rest.size());
  received_ += bytes.size();
  if (state_ < State::commands || received_ - acknowledged_ < window_) return;
  send(kAcknowledgement, big_endian(acknowledged_ = received_, 4));
}

bool RtmpSession::step(std::string_view& input) {
  if (input.empty()) return false;
  if (state_ >= State::commands) return reading_ != nullptr ? read_payload(input) : read_header(input);
  if (state_ == State::confirming) {
    if (input.size() < kHandshakeBytes) return false;
    take(input, kHandshakeBytes);
    state_ = State::commands;
    return true;
  }
  require(input[0] == kVersion, "the caller does not speak RTMP");
  if (input.size() <= kHandshakeBytes) return false;
  // Zeros in place of a version ask for the plain handshake, which every sender knows.
  output_ += kVersion + std::string(kHandshakeBytes, 0).append(take(input, 1 + kHandshakeBytes).substr(1));
  state_ = State::confirming;
  return true;
}

bool RtmpSession::read_header(std::string_view& input) {
  constexpr std::array<size_t, 4> kFieldBytes = {11, 7, 3, 0};
  std::string_view rest = input;
  const auto first = static_cast<uint8_t>(take_number(rest, 1));
  const int form = first >> 6;
  uint32_t id = first & 63;
  const size_t id_bytes = id < 2 ? id + 1 : 0;
  if (rest.size() < id_bytes + kFieldBytes[form]) return false;
  if (id_bytes > 0) id = 64 + take_number(rest, 1);
  if (id_bytes > 1) id += 256 * take_number(rest, 1);
  require(streams_.size() < kMostChunkStreams || streams_.contains(id), "RTMP uses too many chunk streams");
  ChunkStream& stream = streams_[id];

  std::string_view fields = take(rest, kFieldBytes[form]);
  uint32_t time = form < 3 ? take_number(fields, 3) : stream.time_step;
  const bool long_time = form < 3 ? time == kLongTime : stream.long_time;
  if (long_time && rest.size() < 4) return false;
  if (long_time) {
    const auto whole = static_cast<uint32_t>(take_number(rest, 4));
    if (form < 3) time = whole;
  }
  input = rest;

  require(form == 3 || stream.message.empty(), "an RTMP message begins inside another");
  if (form < 2) {
    stream.length = take_number(fields, 3);
    stream.type = take_number(fields, 1);
  }
  if (stream.message.empty()) {
    stream.time = (form == 0 ? 0 : stream.time) + time;
    stream.time_step = time;
    stream.long_time = long_time;
  }
  payload_left_ = std::min<size_t>(chunk_size_, stream.length - stream.message.size());
  if (payload_left_ > 0) reading_ = &stream;
  return true;
}

bool RtmpSession::read_payload(std::string_view& input) {
  ChunkStream& stream = *reading_;
  const std::string_view part = take(input, std::min(payload_left_, input.size()));
  held_bytes_ += part.size();
  if (held_bytes_ > (state_ == State::publishing ? kMostHeldBytes : kMostStrangersBytes))
    throw Refusal(Code::too_large, "an RTMP message is too large");
  stream.message += part;
  payload_left_ -= part.size();
  if (payload_left_ == 0) reading_ = nullptr;
  if (stream.message.size() < stream.length) return true;
  held_bytes_ -= stream.length;
  take_message(stream, std::exchange(stream.message, {}));
  return true;
}

void RtmpSession::take_message(const ChunkStream& stream, std::string_view message) {
  switch (stream.type) {
    case kSetChunkSize:
      chunk_size_ = take_number(message, 4);
      return require(chunk_size_ > 0, "RTMP's chunks cannot be empty");
    case kAbort:
      if (const auto found = streams_.find(take_number(message, 4)); found != streams_.end())
        held_bytes_ -= std::exchange(found->second.message, {}).size();
      return;
    case kUserControl:
      return take_event(message);
    case kWindowSize:
      window_ = take_number(message, 4);
      return;
    case kSound:
    case kVideo:
      return take_media(stream.type, stream.time, message);
    case kAmf3Command:
      return take_command(message.substr(1));
    case kCommand:
      return take_command(message);
    case kAggregate:
      throw Refusal(Code::unsupported, "RTMP's aggregate messages are not taken");
    default:
      return;
  }
}

void RtmpSession::take_event(std::string_view message) {
  const uint64_t event = take_number(message, 2);
  if (event == kPing) send(kUserControl, big_endian(kPong, 2).append(take(message, 4)));
  if (event == kPong && state_ == State::publishing) listener_.on_pong();
}

void RtmpSession::take_command(std::string_view message) {
  const std::string_view name = take_text(message);
  require(take(message, 1)[0] == kNumber, "an RTMP command lacks its number");
  const auto transaction = std::bit_cast<double>(take_number(message, 8));
  const std::string result = amf("_result") + amf(transaction);
  if (name == "connect") {
    send(kWindowSize, big_endian(window_, 4));
    send(kPeerBandwidth, big_endian(window_, 4) + '\2');
    send(kCommand, result +
                       amf_object({{"fmsVer", amf("FMS/3,0,1,123")},
                                   {"capabilities", amf(31)},
                                   {"capsEx", amf(kCanReconnect)}}) +
                       status("status", "NetConnection.Connect.Success", "Connected"));
  } else if (name == "createStream") {
    send(kCommand, result + char{kNull} + amf(kMediaStream));
  } else if (name == "releaseStream" || name == "FCPublish") {
    if (transaction != 0) send(kCommand, result + char{kNull});
  } else if (name == "publish") {
    require(state_ != State::publishing, "a connection carries one stream at a time");
    take(message, 1);
    listener_.on_publish(take_text(message));
    state_ = State::publishing;
    send(kUserControl, big_endian(kStreamBegin, 2) + big_endian(kMediaStream, 4));
    send_status("status", "NetStream.Publish.Start", "Publishing");
    listener_.on_flv("FLV\1\5\0\0\0\x09\0\0\0\0"s);
  } else if (name == "FCUnpublish" || name == "closeStream" || name == "deleteStream") {
    if (state_ != State::publishing) return;
    state_ = State::unpublished;
    listener_.on_unpublish();
  } else if (name == "play") {
    throw Refusal(Code::unsupported, "this port only takes streams: watch at an edge");
  }
}

void RtmpSession::take_media(uint8_t type, uint32_t time, std::string_view message) {
  constexpr size_t kTagHeaderBytes = 11;
  // A stream's last frames can follow the command that ends it.
  if (state_ == State::unpublished) return;
  require(state_ == State::publishing, "media came before the stream key");
  if (!is_of_first_track(type, message)) return;
  std::string tag = static_cast<char>(type) + big_endian(message.size(), 3) + big_endian(time, 3) +
                    big_endian(time >> 24, 1) + big_endian(0, 3);
  listener_.on_flv(tag.append(message).append(big_endian(kTagHeaderBytes + message.size(), 4)));
}

void RtmpSession::refuse(const Error& why) {
  if (state_ < State::commands) return;
  send_status("error", state_ == State::publishing ? "NetStream.Failed" : "NetStream.Publish.BadName",
              why.message);
}

void RtmpSession::ask_to_move() {
  send(kCommand, amf("onStatus") + amf(0) + char{kNull} +
                     status("status", "NetConnection.Connect.ReconnectRequest", "This node is stopping"));
}

void RtmpSession::ping() { send(kUserControl, big_endian(kPing, 2) + big_endian(0, 4)); }

void RtmpSession::send_status(std::string_view level, std::string_view code, std::string_view description) {
  send(kCommand, amf("onStatus") + amf(0) + char{kNull} + status(level, code, description), kMediaStream);
}

void RtmpSession::send(uint8_t type, std::string_view message, uint32_t message_stream) {
  const char id = type == kCommand ? 3 : 2;
  // The message stream's number alone is little-endian.
  output_ += id + big_endian(0, 3) + big_endian(message.size(), 3) + static_cast<char>(type) +
             big_endian(message_stream << 24, 4);
  for (size_t at = 0; at < message.size(); at += kOwnChunkSize) {
    if (at > 0) output_ += static_cast<char>(0xc0 | id);
    output_ += message.substr(at, kOwnChunkSize);
  }
}

}  // namespace duelcast::ingest
