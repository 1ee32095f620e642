#pragma once

#include <boost/system/error_code.hpp>
#include <string>

#include "runtime/net/idle_records.h"
#include "runtime/net/record_key.h"

namespace duelcast::net {

// All that a TLS 1.3 connection does after its handshake: data, key updates and alerts (RFC 8446, 4.6, 5 and
// 6). A client skips the tickets that it is sent.
class RecordLayer {
 public:
  static constexpr size_t kContentBytes = size_t{1} << 14U;

  explicit RecordLayer(bool client) : client_(client) {}

  // Writes the data that these bytes complete, and returns its size. It needs room for them and for one more
  // record.
  size_t open(char* into, std::string_view wire);
  // Both return how many bytes they have written. The first takes up to kContentBytes, may put a key update
  // ahead of them, and writes nothing once an alert is due.
  size_t seal(char* into, std::span<const std::string_view> pieces);
  size_t seal_alert(char* into);
  bool owes_alert() const { return writing_ == Writing::alert; }
  void close();
  // See TlsSession.
  boost::system::error_code error() const;

  RecordKey sending;
  RecordKey receiving;
  IdleRecords idle;

 private:
  enum class Writing : uint8_t { data, alert, nothing };
  enum class Reading : uint8_t { on, closed, failed };

  size_t open_record(char* into, std::string_view record);
  void take_alert(std::string_view content);
  void take_handshake(std::string_view content);
  void fail(uint8_t alert);

  bool client_;
  Writing writing_ = Writing::data;
  Reading reading_ = Reading::on;
  bool owes_update_ = false;
  // The alert that is due, or that has ended the connection. 0 is close_notify.
  uint8_t alert_ = 0;
  // Of a handshake message that has begun. The head has its type, and the bytes that are still to come.
  uint8_t message_head_bytes_ = 0;
  uint32_t message_head_ = 0;
  // The start of a record.
  std::string partial_;
};

}  // namespace duelcast::net
