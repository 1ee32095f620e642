// TLS 1.2 or later, from PEM files. A file that cannot be used throws Refusal(malformed) with its name.
#pragma once

#include <boost/asio/ssl/context.hpp>
#include <filesystem>
#include <memory>

namespace duelcast {

using TlsContext = std::shared_ptr<boost::asio::ssl::context>;

// Shows a certificate, and asks for none.
TlsContext server_tls(const std::filesystem::path& cert, const std::filesystem::path& key);
// Trusts `ca`, or the system's authorities if it is empty.
TlsContext client_tls(const std::filesystem::path& ca);
// For either end of a link: shows a certificate, and demands one that `ca` signed.
TlsContext mutual_tls(const std::filesystem::path& cert, const std::filesystem::path& key,
                      const std::filesystem::path& ca);
// The same with no files. Both ends derive one key from the secret, and accept no other. It never expires.
TlsContext secret_tls(std::string_view secret);

// Makes a client's session accept only a certificate for this name or address.
void expect_host(SSL* session, const std::string& name);

}  // namespace duelcast
