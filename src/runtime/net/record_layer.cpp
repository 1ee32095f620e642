#include "runtime/net/record_layer.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <boost/asio/error.hpp>
#include <boost/asio/ssl/error.hpp>
#include <utility>

namespace duelcast::net {
namespace {

constexpr size_t kRecordHead = RecordKey::kHeadBytes;
constexpr size_t kLargestRecord = kRecordHead + RecordLayer::kContentBytes + 256;
constexpr size_t kMessageHead = 4;
constexpr uint32_t kMessageSizeBits = 0xff'ffff;

// As far as its start tells.
size_t record_size(std::string_view start) {
  if (start.size() < kRecordHead) return kRecordHead;
  return kRecordHead + static_cast<uint8_t>(start[3]) * size_t{256} + static_cast<uint8_t>(start[4]);
}

}  // namespace

size_t RecordLayer::open(char* into, std::string_view wire) {
  size_t filled = 0;
  while (reading_ == Reading::on && !wire.empty()) {
    std::string_view record =
        wire.substr(0, record_size(partial_.empty() ? wire : partial_) - partial_.size());
    wire.remove_prefix(record.size());
    if (!partial_.empty() || record.size() < record_size(record)) record = partial_ += record;
    if (record[0] != SSL3_RT_APPLICATION_DATA) {
      fail(SSL_AD_UNEXPECTED_MESSAGE);
    } else if (record_size(record) > kLargestRecord) {
      fail(SSL_AD_RECORD_OVERFLOW);
    } else if (record.size() == record_size(record)) {
      const size_t data = open_record(into + filled, record);
      filled += data;
      idle.earn(data);
      if (data == 0 && reading_ == Reading::on && !idle.take()) fail(SSL_AD_UNEXPECTED_MESSAGE);
      std::string().swap(partial_);
    }
  }
  return filled;
}

size_t RecordLayer::open_record(char* into, std::string_view record) {
  if (!receiving.open(into, record)) {
    fail(SSL_AD_BAD_RECORD_MAC);
    return 0;
  }
  const std::string_view padded(into, record.size() - kRecordHead - RecordKey::kTagBytes);
  const size_t end = padded.find_last_not_of('\0');
  const char type = end != std::string_view::npos ? padded[end] : '\0';
  if (padded.size() > kContentBytes + 1) {
    fail(SSL_AD_RECORD_OVERFLOW);
  } else if (type == SSL3_RT_APPLICATION_DATA && message_head_bytes_ == 0) {
    return end;
  } else if (type == SSL3_RT_ALERT && message_head_bytes_ == 0 && end > 0) {
    take_alert(padded.substr(0, end));
  } else if (type == SSL3_RT_HANDSHAKE && end > 0) {
    take_handshake(padded.substr(0, end));
  } else {
    fail(SSL_AD_UNEXPECTED_MESSAGE);
  }
  return 0;
}

// Its level means nothing in TLS 1.3.
void RecordLayer::take_alert(std::string_view content) {
  if (content.size() != 2) return fail(SSL_AD_DECODE_ERROR);
  if (content[1] == SSL_AD_CLOSE_NOTIFY) {
    reading_ = Reading::closed;
  } else if (content[1] != SSL_AD_USER_CANCELLED) {
    writing_ = Writing::nothing;
    fail(content[1]);
  }
}

// Messages may share a record, and span several.
void RecordLayer::take_handshake(std::string_view content) {
  while (!content.empty()) {
    for (; message_head_bytes_ < kMessageHead; ++message_head_bytes_, content.remove_prefix(1)) {
      if (content.empty()) return;
      message_head_ = message_head_ << 8U | static_cast<uint8_t>(content[0]);
    }
    const uint32_t type = message_head_ >> 24U;
    const size_t left = message_head_ & kMessageSizeBits;
    const bool update = type == SSL3_MT_KEY_UPDATE;
    if (!update && (type != SSL3_MT_NEWSESSION_TICKET || !client_)) return fail(SSL_AD_UNEXPECTED_MESSAGE);
    if (update ? left != 1 : left == 0) return fail(SSL_AD_DECODE_ERROR);
    if (content.size() < left) {
      message_head_ -= content.size();
      return;
    }
    const auto request = static_cast<uint8_t>(content[0]);
    content.remove_prefix(left);
    message_head_bytes_ = 0;
    if (!update) continue;
    if (request > SSL_KEY_UPDATE_REQUESTED) return fail(SSL_AD_ILLEGAL_PARAMETER);
    // Whatever follows belongs under the new key.
    if (!content.empty()) return fail(SSL_AD_UNEXPECTED_MESSAGE);
    owes_update_ |= request == SSL_KEY_UPDATE_REQUESTED;
    receiving.update();
  }
}

size_t RecordLayer::seal(char* into, std::span<const std::string_view> pieces) {
  // Section 5.5 allows 2^24.5.
  constexpr uint64_t kRecordsForKey = uint64_t{1} << 24U;
  constexpr std::array<char, 5> kUpdate = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
  if (writing_ != Writing::data) return 0;
  size_t filled = 0;
  if (std::exchange(owes_update_, false) || sending.records() >= kRecordsForKey) {
    filled =
        sending.seal(into, SSL3_RT_HANDSHAKE, std::array{std::string_view(kUpdate.data(), kUpdate.size())});
    sending.update();
  }
  return filled + sending.seal(into + filled, SSL3_RT_APPLICATION_DATA, pieces);
}

size_t RecordLayer::seal_alert(char* into) {
  if (!owes_alert()) return 0;
  writing_ = Writing::nothing;
  const std::string alert = {
      static_cast<char>(alert_ == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL),
      static_cast<char>(alert_)};
  return sending.seal(into, SSL3_RT_ALERT, std::array{std::string_view(alert)});
}

void RecordLayer::close() { writing_ = std::max(writing_, Writing::alert); }

void RecordLayer::fail(uint8_t alert) {
  reading_ = Reading::failed;
  alert_ = alert;
  close();
}

// In OpenSSL's words for that alert.
boost::system::error_code RecordLayer::error() const {
  if (reading_ == Reading::on) return {};
  if (reading_ == Reading::closed) return boost::asio::error::eof;
  return {static_cast<int>(ERR_PACK(ERR_LIB_SSL, 0, SSL_AD_REASON_OFFSET + alert_)),
          boost::asio::error::get_ssl_category()};
}

}  // namespace duelcast::net
