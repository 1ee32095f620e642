#pragma once

#include <boost/json/value.hpp>

#include "front/peer.h"

namespace duelcast::test {

// docs/openapi.json, as a judge of what the server does.
class OpenApi {
 public:
  struct Operation {
    // In upper case.
    std::string method;
    std::string path;
    // The names of the security schemes that open it.
    std::vector<std::string> callers;
    boost::json::object description;
  };

  OpenApi();

  const std::vector<Operation>& operations() const { return operations_; }
  // Fails the test unless the response is as described, with no undescribed key, and unless an accepted body
  // is too. Gives the operation's ID, or nothing if no operation has that address.
  std::string check(std::string_view method, std::string_view target, std::string_view body,
                    const Response& response) const;
  const boost::json::value& document() const { return document_; }
  // Follows a `$ref`, if the value is one.
  const boost::json::value& resolve(const boost::json::value& value) const;

 private:
  void validate(const boost::json::value& schema, std::string_view text) const;

  boost::json::value document_;
  std::vector<Operation> operations_;
};

}  // namespace duelcast::test
