// Info objects and their calls, all of which work before MPI_Init too.
#include "mpi/core/info.hpp"

#include <algorithm>

#include "mpi/binding/api.hpp"
#include "mpi/core/handles.hpp"
#include "mpi/core/strings.hpp"

namespace tidelock::mpi {
namespace {

HandleTable<MPI_Info, Info> infos = [] {
  HandleTable<MPI_Info, Info> table(MPI_INFO_NULL, MPI_ERR_INFO, "info object");
  table.predefine(MPI_INFO_ENV, std::make_shared<Info>());
  return table;
}();

std::string_view checked_key(const char* key) {
  const std::size_t length = strnlen(key, MPI_MAX_INFO_KEY);
  if (length == 0 || length == MPI_MAX_INFO_KEY) {
    throw Error(MPI_ERR_INFO_KEY, "a key must have 1 to {} characters", MPI_MAX_INFO_KEY - 1);
  }
  return {key, length};
}

std::optional<std::string_view> look_up(MPI_Info info, const char* key, int* flag) {
  const auto value = infos.get(info).get(checked_key(key));
  *flag = value.has_value();
  return value;
}

}  // namespace

std::optional<std::string_view> Info::get(std::string_view key) const {
  const auto found = std::ranges::find(entries_, key, &Entry::first);
  if (found == entries_.end()) return std::nullopt;
  return found->second;
}

void Info::set(std::string_view key, std::string_view value) {
  const auto found = std::ranges::find(entries_, key, &Entry::first);
  if (found == entries_.end()) {
    entries_.emplace_back(key, value);
  } else {
    found->second = value;
  }
}

bool Info::erase(std::string_view key) {
  return std::erase_if(entries_, [&](const Entry& entry) { return entry.first == key; }) > 0;
}

const Info& info_of(MPI_Info handle) {
  static const Info kEmpty;
  return handle == MPI_INFO_NULL ? kEmpty : infos.get(handle);
}

MPI_Info new_handle(Info info) { return infos.insert(std::make_shared<Info>(std::move(info))); }

void set_environment_info(Info info) { infos.get(MPI_INFO_ENV) = std::move(info); }

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Info_create(MPI_Info* info) { *info = new_handle(Info()); }

void Info_dup(MPI_Info info, MPI_Info* newinfo) { *newinfo = new_handle(infos.get(info)); }

void Info_free(MPI_Info* info) {
  infos.erase(*info);
  *info = MPI_INFO_NULL;
}

void Info_set(MPI_Info info, const char* key, const char* value) {
  if (strnlen(value, MPI_MAX_INFO_VAL + 1) > MPI_MAX_INFO_VAL) {
    throw Error(MPI_ERR_INFO_VALUE, "a value must have 0 to {} characters", MPI_MAX_INFO_VAL);
  }
  infos.get(info).set(checked_key(key), value);
}

void Info_delete(MPI_Info info, const char* key) {
  if (!infos.get(info).erase(checked_key(key))) {
    throw Error(MPI_ERR_INFO_NOKEY, "key \"{}\" is not set", key);
  }
}

void Info_get(MPI_Info info, const char* key, int valuelen, char* value, int* flag) {
  if (valuelen < 0) throw Error(MPI_ERR_ARG, "valuelen {} is negative", valuelen);
  if (const auto found = look_up(info, key, flag)) {
    copy_string(*found, value, static_cast<std::size_t>(valuelen) + 1);
  }
}

void Info_get_string(MPI_Info info, const char* key, int* buflen, char* value, int* flag) {
  if (*buflen < 0) throw Error(MPI_ERR_ARG, "buflen {} is negative", *buflen);
  if (const auto found = look_up(info, key, flag)) {
    if (*buflen > 0) copy_string(*found, value, *buflen);
    *buflen = static_cast<int>(found->size()) + 1;
  }
}

void Info_get_valuelen(MPI_Info info, const char* key, int* valuelen, int* flag) {
  if (const auto found = look_up(info, key, flag)) {
    *valuelen = static_cast<int>(found->size());
  }
}

void Info_get_nkeys(MPI_Info info, int* nkeys) {
  *nkeys = static_cast<int>(infos.get(info).entries().size());
}

void Info_get_nthkey(MPI_Info info, int n, char* key) {
  const auto& entries = infos.get(info).entries();
  if (n < 0 || n >= std::ssize(entries)) {
    throw Error(MPI_ERR_ARG, "there is no key {} among {}", n, entries.size());
  }
  copy_string(entries[n].first, key, MPI_MAX_INFO_KEY);
}

}  // namespace tidelock::api
