#include "runtime/net/http_transfer.h"

#include <netdb.h>

namespace duelcast::net {
namespace {

constexpr size_t kMostAnswerBytes = 8 << 20;

std::string numeric_host(const curl_sockaddr& address) {
  std::array<char, NI_MAXHOST> text{};
  ::getnameinfo(&address.addr, address.addrlen, text.data(), text.size(), nullptr, 0, NI_NUMERICHOST);
  return text.data();
}

}  // namespace

void HttpTransfer::set(CURLoption option, auto value) {
  invariant(curl_easy_setopt(handle(), option, value) == CURLE_OK, "libcurl takes the option");
}

HttpTransfer::HttpTransfer(HttpCall call, KnownAddresses& known) : call_(std::move(call)), known_(known) {
  if (known_.answering.empty()) choice_ = Choice::not_silent;
  set(CURLOPT_URL, call_.url.c_str());
  set(CURLOPT_PATH_AS_IS, 1L);
  set(CURLOPT_PROTOCOLS_STR, "http,https");
  set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  // Or variables such as http_proxy would choose one.
  set(CURLOPT_PROXY, "");
  set(CURLOPT_FORBID_REUSE, 1L);
  set(CURLOPT_NOSIGNAL, 1L);
  // Long enough for the runs of one call.
  set(CURLOPT_DNS_CACHE_TIMEOUT, 2L);
  // A look-up cannot be cancelled, so nobody waits for its thread, not even the process's exit.
  set(CURLOPT_QUICK_EXIT, 1L);
  set(CURLOPT_ERRORBUFFER, details_.data());

  set(CURLOPT_USERAGENT, "duelcast/" DUELCAST_VERSION);
  for (const auto& [name, value] : call_.headers) add_header(std::string(name).append(": ").append(value));
  // One without a value keeps libcurl from adding its own.
  for (const char* line : {"Connection: close", "Expect:", "Content-Type:"}) add_header(line);
  set(CURLOPT_HTTPHEADER, headers_.get());
  if (call_.body) {
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(call_.body->size()));
    set(CURLOPT_POSTFIELDS, call_.body->data());
  }

  set(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_2});
  set(CURLOPT_CAINFO, nullptr);
  set(CURLOPT_CAPATH, nullptr);
  // A resumed session would skip the check against authorities that have changed.
  set(CURLOPT_SSL_SESSIONID_CACHE, 0L);

  set(CURLOPT_SSL_CTX_FUNCTION, trust);
  set(CURLOPT_OPENSOCKETFUNCTION, open_socket);
  set(CURLOPT_HEADERFUNCTION, take_header);
  set(CURLOPT_WRITEFUNCTION, take_body);
  for (const auto data :
       {CURLOPT_SSL_CTX_DATA, CURLOPT_OPENSOCKETDATA, CURLOPT_HEADERDATA, CURLOPT_WRITEDATA})
    set(data, this);
}

void HttpTransfer::add_header(const std::string& line) {
  headers_.reset(curl_slist_append(headers_.release(), line.c_str()));
}

CURLcode HttpTransfer::trust(CURL* /*handle*/, SSL_CTX* context, HttpTransfer* self) {
  invariant(self->call_.tls != nullptr, "an https call has a TLS context");
  X509_STORE* authorities = SSL_CTX_get_cert_store(self->call_.tls->native_handle());
  return SSL_CTX_set1_verify_cert_store(context, authorities) == 1 ? CURLE_OK : CURLE_SSL_CACERT_BADFILE;
}

// If it gets no socket, libcurl goes on to the name's next address.
curl_socket_t HttpTransfer::open_socket(HttpTransfer* self, curlsocktype /*purpose*/,
                                        curl_sockaddr* address) {
  self->deadline_ = std::min(self->deadline_, Clock::now() + self->call_.limit);
  self->moved_on_ = true;
  const std::string host = numeric_host(*address);
  if ((self->choice_ == Choice::answering && host != self->known_.answering) ||
      (self->choice_ == Choice::not_silent && self->known_.silent.contains(host))) {
    self->passed_over_ = true;
    return CURL_SOCKET_BAD;
  }
  self->dialled_.push_back(host);
  return ::socket(address->family, address->socktype | SOCK_CLOEXEC, address->protocol);
}

// Taking less than it was given ends the transfer.
size_t HttpTransfer::take_header(const char* data, size_t /*one*/, size_t size, HttpTransfer* self) {
  long status = 0;
  curl_easy_getinfo(self->handle(), CURLINFO_RESPONSE_CODE, &status);
  const bool is_last = data[0] == '\r' || data[0] == '\n';
  if (!is_last || status < 200) return size;
  self->answer_.status = status;
  self->has_enough_ = self->call_.status_only;
  return self->has_enough_ ? 0 : size;
}

size_t HttpTransfer::take_body(const char* data, size_t /*one*/, size_t size, HttpTransfer* self) {
  if (self->answer_.body.size() + size > kMostAnswerBytes) return 0;
  self->answer_.body.append(data, size);
  return size;
}

std::optional<Result<HttpAnswer>> HttpTransfer::finish(CURLcode code) {
  if (has_enough_ || (code == CURLE_OK && answer_.status != 0)) {
    const char* host = nullptr;
    curl_easy_getinfo(handle(), CURLINFO_PRIMARY_IP, &host);
    known_ = {.answering = host};
    return std::move(answer_);
  }
  for (const std::string& host : std::exchange(dialled_, {})) {
    known_.silent.insert(host);
    if (host == known_.answering) known_.answering.clear();
  }
  if (code != CURLE_COULDNT_CONNECT || !std::exchange(passed_over_, false)) return failure(code);
  choice_ = choice_ == Choice::answering ? Choice::not_silent : Choice::any;
  if (choice_ == Choice::any) known_.silent.clear();
  return std::nullopt;
}

// The same cause gives the same words each time, which most of libcurl's details do not.
Error HttpTransfer::failure(CURLcode code) const {
  if (code == CURLE_OPERATION_TIMEDOUT) return {Code::timeout, "no answer in time"};
  if (code == CURLE_PEER_FAILED_VERIFICATION)
    return {Code::unavailable, std::string("certificate verify failed: ") + details_.data()};
  if (code == CURLE_WRITE_ERROR) return {Code::unavailable, "the answer is too long"};
  if (code == CURLE_OK) return {Code::unavailable, "the answer ends too early"};
  long number = 0;
  curl_easy_getinfo(handle(), CURLINFO_OS_ERRNO, &number);
  const bool of_the_system = code == CURLE_COULDNT_CONNECT && number != 0;
  return {Code::unavailable, of_the_system ? std::generic_category().message(static_cast<int>(number))
                                           : curl_easy_strerror(code)};
}

}  // namespace duelcast::net
