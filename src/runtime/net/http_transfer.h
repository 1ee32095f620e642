// One HttpCall, as libcurl makes it.
#pragma once

#include <curl/curl.h>

#include <array>
#include <set>

#include "runtime/net/http_call.h"

namespace duelcast::net {

// What earlier calls have found out about the addresses of a URL's host.
struct KnownAddresses {
  std::string answering;
  std::set<std::string> silent;
};

class HttpTransfer {
 public:
  using Clock = std::chrono::steady_clock;

  HttpTransfer(HttpCall call, KnownAddresses& known);
  HttpTransfer(const HttpTransfer&) = delete;
  HttpTransfer& operator=(const HttpTransfer&) = delete;

  CURL* handle() const { return handle_.get(); }
  // The end of time while the name is being looked up.
  Clock::time_point deadline() const { return deadline_; }
  // Whether libcurl has come to another address since the last call. If that one failed at once, libcurl 7.88
  // sets no timer to try the next, so it must be run again without a wait.
  bool take_moved_on() { return std::exchange(moved_on_, false); }
  // Takes libcurl's outcome. Empty if the handle must run again, to try addresses that it has passed over.
  std::optional<Result<HttpAnswer>> finish(CURLcode code);

 private:
  // The addresses that a run may dial.
  enum class Choice : uint8_t { answering, not_silent, any };

  static curl_socket_t open_socket(HttpTransfer* self, curlsocktype purpose, curl_sockaddr* address);
  static size_t take_header(const char* data, size_t one, size_t size, HttpTransfer* self);
  static size_t take_body(const char* data, size_t one, size_t size, HttpTransfer* self);
  static CURLcode trust(CURL* handle, SSL_CTX* context, HttpTransfer* self);

  void set(CURLoption option, auto value);
  void add_header(const std::string& line);
  Error failure(CURLcode code) const;

  HttpCall call_;
  KnownAddresses& known_;
  Choice choice_ = Choice::answering;
  bool passed_over_ = false;
  bool moved_on_ = false;
  std::vector<std::string> dialled_;
  Clock::time_point deadline_ = Clock::time_point::max();
  HttpAnswer answer_;
  bool has_enough_ = false;
  std::array<char, CURL_ERROR_SIZE> details_{};
  std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers_{nullptr, curl_slist_free_all};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle_{curl_easy_init(), curl_easy_cleanup};
};

}  // namespace duelcast::net
