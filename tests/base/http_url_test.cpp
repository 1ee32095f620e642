#include "base/http_url.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace duelcast {
namespace {

TEST(HttpUrl, AHostIsReadWholeHoweverItBegins) {
  for (const std::string host : {"10.0.0.7.nip.io", "1.2.3.4-a.example", "1.2.3.4567", "1.2.3.4x", "10.0.0.7",
                                 "7up.example", "hooks.example.", "[::1]"}) {
    for (const std::string user : {"", "1.2.3.4:5%40@"}) {
      const std::string text = fmt::format("https://{}{}:8080/a@1.2.3.4?b=@2", user, host);
      const auto url = parse_http_url(text);
      ASSERT_TRUE(url) << text;
      EXPECT_EQ(std::string(url->buffer()), text);
      EXPECT_EQ(std::string(url->encoded_host_and_port()), host + ":8080");
      EXPECT_EQ(url->host_address(), host == "[::1]" ? "::1" : host);
      EXPECT_EQ(std::string(url->encoded_target()), "/a@1.2.3.4?b=@2");
      EXPECT_EQ(url->password(), user.empty() ? "" : "5@");
    }
  }
}

TEST(HttpUrl, AnythingElseIsRefused) {
  for (const char* text : {"", "http://", "http://a@", "http:///a", "ftp://a", "a:80", "http://a/#b",
                           "http://a b", "http://1.2.3.4:80x/", "http://[::1]x/"})
    EXPECT_FALSE(parse_http_url(text)) << text;
}

}  // namespace
}  // namespace duelcast
