// As much of SQLite as the result store needs. Each error names the file.
#pragma once

#include <memory>
#include <stdexcept>

#include "base/wire.h"

struct sqlite3;
struct sqlite3_stmt;

namespace duelcast::sqlite {

// A parameter that is stored as it is.
struct Encoded {
  std::string_view bytes;
};

// Trying again will not help.
struct DamagedFile : std::runtime_error {
  using std::runtime_error::runtime_error;
};

class Database {
 public:
  explicit Database(std::string path);

  void execute(const std::string& sql);
  // The first column of the first row, or 0.
  uint64_t number(const char* sql);
  // Drops the open transaction, if a failure has left one.
  void roll_back();
  void copy_to(Database& target);
  // The file could not be opened for writing, which this connection will never try again.
  bool read_only() const { return read_only_; }
  DamagedFile damage(std::string_view cause) const;

 private:
  friend class Query;
  void check(int status) const;

  std::string path_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> handle_;
  bool read_only_ = false;
};

// One statement. Numbers are bound as numbers, and everything else in the wire encoding.
class Query {
 public:
  Query(Database& database, const char* sql, const auto&... values) : database_(database) {
    prepare(sql);
    (bind(values), ...);
  }

  // Runs it with these values, which spares preparing it for each row.
  void run_with(const auto&... values) {
    reset();
    (bind(values), ...);
    step();
  }

  // Whether it gave a row.
  bool step();
  uint64_t number(int column);
  std::string_view bytes(int column);

 private:
  void prepare(const char* sql);
  void reset();
  void bind(uint64_t number);
  void bind(const Encoded& value) { bind_bytes(value.bytes); }
  void bind(const auto& value) { bind_bytes(wire::encode(value)); }
  void bind_bytes(std::string_view bytes);

  Database& database_;
  std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_{nullptr, nullptr};
  int bound_ = 0;
};

}  // namespace duelcast::sqlite
