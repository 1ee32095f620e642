#include "edge/api/gzip.h"

#include <libdeflate.h>

#include <boost/beast/http/rfc7230.hpp>

namespace duelcast::api {

bool takes_gzip(const HttpRequest& request) {
  for (const auto& [coding, parameters] : boost::beast::http::ext_list(request.header("Accept-Encoding"))) {
    if (coding != "gzip") continue;
    return std::none_of(parameters.begin(), parameters.end(), [](const auto& parameter) {
      return parameter.first == "q" && parameter.second.find_first_not_of("0.") == std::string_view::npos;
    });
  }
  return false;
}

HttpResponse gzipped(HttpResponse response) {
  thread_local const std::unique_ptr<libdeflate_compressor, decltype(&libdeflate_free_compressor)> compressor(
      libdeflate_alloc_compressor(2), libdeflate_free_compressor);
  const std::string_view plain = response.body.view();
  std::string packed(libdeflate_gzip_compress_bound(compressor.get(), plain.size()), 0);
  packed.resize(
      libdeflate_gzip_compress(compressor.get(), plain.data(), plain.size(), packed.data(), packed.size()));
  response.body = Bytes(std::move(packed));
  response.with_header("Content-Encoding", "gzip");
  return response;
}

}  // namespace duelcast::api
