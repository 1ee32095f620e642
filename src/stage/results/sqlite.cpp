#include "stage/results/sqlite.h"

#include <absl/strings/str_cat.h>
#include <sqlite3.h>

namespace duelcast::sqlite {
namespace {

// Our statements are right, so a plain error means that the file's own description of its tables is not.
bool is_damage(int status) {
  const int kind = status % 256;
  return kind == SQLITE_CORRUPT || kind == SQLITE_NOTADB || status == SQLITE_ERROR ||
         status == SQLITE_IOERR_READ || status == SQLITE_IOERR_CORRUPTFS;
}

}  // namespace

Database::Database(std::string path) : path_(std::move(path)), handle_(nullptr, sqlite3_close) {
  sqlite3* handle = nullptr;
  const int status = sqlite3_open(path_.c_str(), &handle);
  handle_.reset(handle);
  check(status);
  sqlite3_extended_result_codes(handle, 1);
  read_only_ = sqlite3_db_readonly(handle, "main") == 1;
}

void Database::execute(const std::string& sql) {
  check(sqlite3_exec(handle_.get(), sql.c_str(), nullptr, nullptr, nullptr));
}

uint64_t Database::number(const char* sql) {
  Query query(*this, sql);
  return query.step() ? query.number(0) : 0;
}

void Database::roll_back() { sqlite3_exec(handle_.get(), "ROLLBACK", nullptr, nullptr, nullptr); }

void Database::copy_to(Database& target) {
  sqlite3_backup* backup = sqlite3_backup_init(target.handle_.get(), "main", handle_.get(), "main");
  sqlite3_backup_step(backup, -1);
  target.check(sqlite3_backup_finish(backup));
}

DamagedFile Database::damage(std::string_view cause) const {
  return DamagedFile{absl::StrCat(path_, " is damaged: ", std::string(cause))};
}

void Database::check(int status) const {
  if (status == SQLITE_OK || status == SQLITE_ROW || status == SQLITE_DONE) return;
  const char* cause = sqlite3_errmsg(handle_.get());
  // A flipped bit in the header can forbid writing too.
  if (is_damage(status) || (status == SQLITE_READONLY && !read_only_)) throw damage(cause);
  throw std::runtime_error(absl::StrCat(path_, " cannot be used, as on a full or failing disk: ", cause));
}

bool Query::step() {
  const int status = sqlite3_step(statement_.get());
  database_.check(status);
  return status == SQLITE_ROW;
}

uint64_t Query::number(int column) { return sqlite3_column_int64(statement_.get(), column); }

std::string_view Query::bytes(int column) {
  const auto* data = static_cast<const char*>(sqlite3_column_blob(statement_.get(), column));
  return {data, static_cast<size_t>(sqlite3_column_bytes(statement_.get(), column))};
}

void Query::prepare(const char* sql) {
  sqlite3_stmt* statement = nullptr;
  database_.check(sqlite3_prepare_v2(database_.handle_.get(), sql, -1, &statement, nullptr));
  statement_ = {statement, sqlite3_finalize};
}

void Query::reset() {
  sqlite3_reset(statement_.get());
  bound_ = 0;
}

void Query::bind(uint64_t number) {
  database_.check(sqlite3_bind_int64(statement_.get(), ++bound_, static_cast<int64_t>(number)));
}

void Query::bind_bytes(std::string_view bytes) {
  database_.check(
      sqlite3_bind_blob64(statement_.get(), ++bound_, bytes.data(), bytes.size(), SQLITE_TRANSIENT));
}

}  // namespace duelcast::sqlite
