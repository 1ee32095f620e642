#pragma once

#include <openssl/ssl.h>

#include <array>
#include <chrono>
#include <functional>
#include <map>
#include <string>

namespace duelcast::http {

// Lets clients resume their TLS with tickets, so the server keeps nothing for those that have left. Each hour
// has keys of its own. See docs/security.md.
class Tickets {
 public:
  using Clock = std::chrono::system_clock;
  static constexpr std::chrono::hours kLife{2};
  // After a full handshake, however often the ticket is renewed (RFC 8446, 4.6.1).
  static constexpr std::chrono::hours kLongestDescent{24};

  explicit Tickets(std::function<Clock::time_point()> now = Clock::now) : now_(std::move(now)) {}
  Tickets(const Tickets&) = delete;
  Tickets& operator=(const Tickets&) = delete;

  // A ticket of TLS 1.3 is good at every server with the same secret, or only here if that is empty. This
  // object must outlive the context's handshakes.
  void serve(SSL_CTX* context, std::string_view secret);
  // Wipes the keys whose tickets have all run out.
  void forget_old_keys();

 private:
  using Hour = std::chrono::time_point<Clock, std::chrono::hours>;
  struct Keys {
    Keys(std::string_view secret, Hour hour);
    ~Keys();

    // It starts with the hour.
    std::array<uint8_t, 16> name{};
    std::array<uint8_t, 32> mac{};
    std::array<uint8_t, 32> cipher{};
  };

  Hour this_hour() const { return std::chrono::floor<std::chrono::hours>(now_()); }
  const Keys* keys_of(Hour hour, const SSL* session);
  static int use_keys(SSL* session, uint8_t* name, uint8_t* iv, EVP_CIPHER_CTX* cipher, EVP_MAC_CTX* mac,
                      int sealing);
  static int note_descent(SSL* session, void* tickets);
  static SSL_TICKET_RETURN check_descent(SSL* session, SSL_SESSION* offered, const uint8_t* name,
                                         size_t name_size, SSL_TICKET_STATUS status, void* tickets);

  std::function<Clock::time_point()> now_;
  std::string secret_;
  // From the secret, and random.
  std::map<Hour, Keys> shared_;
  std::map<Hour, Keys> own_;
};

}  // namespace duelcast::http
