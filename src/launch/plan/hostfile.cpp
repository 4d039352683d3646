#include "launch/plan/hostfile.hpp"

#include <arpa/inet.h>

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <map>

#include "base/format.hpp"
#include "launch/system/text.hpp"

namespace tidelock::launch {
namespace {

// An entry as it stands on its line, where the settings come in any order.
struct Written : HostEntry {
  bool has_slots = false;
  bool has_most_slots = false;
};

Rank parse_slots(std::string_view text) {
  return parse_integer(text, "a slot count", 0, kMaxRanks);
}

void set_slots(Written& entry, std::string_view text) {
  const Rank slots = parse_slots(text);
  if (std::exchange(entry.has_slots, true) && slots != entry.slots) {
    throw UserError(formatted("{} is given both {} and {} slots", entry.name, entry.slots, slots));
  }
  entry.slots = slots;
}

bool is_address(const std::string& name) { return Ip::parse(plain_host(name)).has_value(); }

std::string without_domain(const std::string& name) {
  return is_address(name) ? name : name.substr(0, name.find('.'));
}

bool names_agree(const std::string& one, const std::string& other) {
  return boost::iequals(one, other) || boost::iequals(without_domain(one), other) ||
         boost::iequals(one, without_domain(other));
}

// The resolver would take "2.0" for the address 2.0.0.0, and read "10.0.0.010" as octal.
bool is_stray_number(const std::string& name) {
  in_addr address{};
  return inet_aton(name.c_str(), &address) != 0 && !is_address(name);
}

// NAME, USER@NAME or NAME:SLOTS.
Written parse_name(std::string word) {
  Written entry;
  if (const auto at = word.find('@'); at != std::string::npos) {
    entry.user = word.substr(0, at);
    word.erase(0, at + 1);
  }
  const auto [name, slots] = split_host(word);
  entry.name = name;
  const auto allowed = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '.' || c == '-' || c == '_';
  };
  if (name.empty() || name[0] == '-' || !(boost::all(name, allowed) || is_address(name)) ||
      is_stray_number(name)) {
    throw UserError(formatted("'{}' is not a host name or an IP address", word));
  }
  if (slots) set_slots(entry, *slots);
  return entry;
}

struct Setting {
  std::string_view names;
  void (*apply)(Written& entry, const std::string& value);
};

// A setting that describes the host, and not just its entry, also needs a line in add_entry.
constexpr std::array kSettings{
    Setting{"slots cpu count np",
            [](Written& entry, const std::string& value) { set_slots(entry, value); }},
    Setting{"max_slots max-slots",
            [](Written& entry, const std::string& value) {
              entry.has_most_slots = true;
              if (!entry.has_slots) entry.slots = parse_slots(value);
            }},
    Setting{"port",
            [](Written& entry, const std::string& value) {
              entry.port = parse_integer(value, "port", 1, 65535);
            }},
    Setting{"user username", [](Written& entry, const std::string& value) { entry.user = value; }},
    Setting{"domain",
            [](Written& entry, const std::string& value) {
              if (value.empty()) throw UserError("domain= needs a name, such as domain=rack1");
              entry.failure_domain = boost::to_lower_copy(value);
            }},
    Setting{"binding ifhn", [](Written&, const std::string&) {}},
};

void apply_setting(Written& entry, const std::string& word) {
  const auto equals = word.find('=');
  const std::string name = boost::to_lower_copy(word.substr(0, equals));
  for (const Setting& setting : kSettings) {
    if (std::ranges::count(split(setting.names, " "), name) > 0) {
      return setting.apply(entry, word.substr(equals + 1));
    }
  }
  throw UserError(formatted("unknown setting '{}'; use slots=, port=, user= or domain=", word));
}

void add_entry(HostEntry& host, const HostEntry& entry) {
  const auto agree = [&](std::string HostEntry::*field, const char* setting) {
    if ((host.*field).empty()) host.*field = entry.*field;
    if ((entry.*field).empty() || host.*field == entry.*field) return;
    throw UserError(formatted("{0} is listed with both {1}={2} and {1}={3}", host.name, setting,
                              host.*field, entry.*field));
  };
  agree(&HostEntry::user, "user");
  agree(&HostEntry::failure_domain, "domain");
  host.slots = std::min<Rank>(host.slots + entry.slots, kMaxRanks + 1);
}

// Commas and semicolons part words too, except in MPICH's "binding=user:4,6".
Strings words_of(std::string line) {
  line.erase(std::min(line.find('#'), line.size()));
  std::erase(line, '"');  // as a spreadsheet saves it
  boost::trim(line);
  for (const char* sign : {"=", ":"}) {
    Strings parts = split_keeping_empty(line, sign);
    // An IPv6 address may start or end with two colons, and a space beside those parts words.
    const auto is_doubled = [&](std::size_t i) {
      return i > 0 && i + 1 < parts.size() && parts[i].empty();
    };
    for (std::size_t i = 0; i + 1 < parts.size(); ++i) {
      if (is_doubled(i) || is_doubled(i + 1)) continue;
      boost::trim_right(parts[i]);
      boost::trim_left(parts[i + 1]);
    }
    line = boost::join(parts, sign);
  }
  Strings words;
  for (const std::string& token : split(line, " \t\n")) {
    for (const std::string& word : split(token, ",;")) {
      words.push_back(word);
      if (boost::istarts_with(word, "binding=")) break;
    }
  }
  return words;
}

bool is_count(const std::string& word) { return boost::all(word, boost::is_digit()); }

std::vector<Written> parse_words(const Strings& words) {
  std::vector<Written> entries;
  for (std::string_view last; const std::string& word : words) {
    const std::string_view before = std::exchange(last, word);
    if (is_count(word) && boost::istarts_with(before, "domain=")) {
      throw UserError(
          formatted("'{0} {1}' is unclear; write the domain's name without a space, or slots={1}",
                    before, word));
    }
    if (!entries.empty() && word.find('=') != std::string::npos) {
      apply_setting(entries.back(), word);
    } else if (!entries.empty() && is_count(word)) {
      set_slots(entries.back(), word);
    } else {
      entries.push_back(parse_name(word));
    }
    if (entries.back().user.starts_with('-')) throw UserError("a user name cannot start with '-'");
  }
  return entries;
}

// "HOST SLOTS QUEUE@HOST PROCESSORS"
bool is_grid_engine_line(const Strings& words) {
  if (words.size() < 3 || !is_count(words[1])) return false;
  const auto at = words[2].find('@');
  return at != std::string::npos &&
         boost::iequals(without_domain(words[2].substr(at + 1)), without_domain(words[0]));
}

// A row of a table such as /etc/hosts has one address among the host's names. This takes the names
// out of `words`.
Strings take_other_names(Strings& words) {
  const auto end = std::ranges::find_if(words, [](const std::string& word) {
    return is_count(word) || (word.find_first_of("=:@") != std::string::npos && !is_address(word));
  });
  Strings names(words.begin(), end);
  if (std::erase_if(names, is_address) != 1) return {};
  for (const std::string& name : names) std::erase(words, parse_name(name).name);
  return names;
}

std::vector<Written> parse_line(const std::string& line, bool is_only_line) {
  Strings words = words_of(line);
  if (is_grid_engine_line(words)) words.resize(2);
  const bool is_list = is_only_line || line.find_first_of(",;") < line.find('#');
  const Strings other_names = is_list ? Strings{} : take_other_names(words);
  std::vector<Written> entries = parse_words(words);
  if (!other_names.empty()) entries[0].other_names = other_names;
  // It may as well be another name of the first, or its rack, or a heading.
  const auto other = std::ranges::find_if(
      entries, [&](const Written& entry) { return entry.name != entries[0].name; });
  if (other != entries.end() && !is_only_line) {
    throw UserError(formatted("'{}' follows '{}'; give each line one host, or start it with #",
                              other->name, entries[0].name));
  }
  return entries;
}

std::vector<HostEntry> those_with_slots(const std::vector<Written>& written,
                                        std::string_view source) {
  std::vector<HostEntry> entries(written.begin(), written.end());
  std::erase_if(entries, [](const HostEntry& entry) { return entry.slots == 0; });
  if (entries.empty()) throw UserError(formatted("{} names no host", source));
  return entries;
}

}  // namespace

bool HostEntry::is_called(const std::string& text) const {
  const auto agrees = [&](const std::string& own) { return names_agree(own, plain_host(text)); };
  return agrees(name) || std::ranges::any_of(other_names, agrees);
}

std::vector<HostEntry> parse_hostfile(std::string_view text, std::string_view source) {
  if (text.starts_with("\xEF\xBB\xBF")) text.remove_prefix(3);
  if (text.find('\0') != std::string_view::npos) {
    throw UserError(formatted("{} is not plain text; save it as UTF-8", source));
  }
  const std::string unix_text = boost::replace_all_copy(std::string(text), "\r\n", "\n");
  const Strings lines = split_keeping_empty(unix_text, "\r\n");
  const auto has_words = [](const std::string& line) { return !words_of(line).empty(); };
  const bool one_line = std::ranges::count_if(lines, has_words) == 1;

  std::vector<Written> entries;
  for (std::size_t number = 1; number <= lines.size(); ++number) {
    try {
      std::ranges::move(parse_line(lines[number - 1], one_line), std::back_inserter(entries));
    } catch (const UserError& error) {
      throw UserError(formatted("{}, line {}: {}", source, number, error.what()));
    }
  }
  return those_with_slots(entries, source);
}

std::vector<HostEntry> parse_host_list(const std::string& text, std::string_view source) {
  std::vector<Written> entries;
  try {
    entries = parse_words(words_of(text));
  } catch (const UserError& error) {
    throw UserError(formatted("{}: {}", source, error.what()));
  }
  return those_with_slots(entries, source);
}

HostEntry parse_host_line(const std::string& line, std::string_view source) {
  std::vector<Written> written;
  try {
    written = parse_line(line, false);
  } catch (const UserError& error) {
    throw UserError(formatted("{} takes one host: {}", source, error.what()));
  }
  std::vector<HostEntry> hosts = DistinctHosts(those_with_slots(written, source)).hosts;
  if (hosts.size() != 1) throw UserError(formatted("{} takes one host", source));
  if (written.size() == 1 && !written[0].has_slots && !written[0].has_most_slots)
    hosts[0].slots = 0;
  return hosts[0];
}

DistinctHosts::DistinctHosts(const std::vector<HostEntry>& entries) {
  std::map<std::pair<std::string, std::uint16_t>, MachineId> seen;
  for (const HostEntry& entry : entries) {
    const auto [place, is_new] =
        seen.try_emplace({boost::to_lower_copy(entry.name), entry.port}, hosts.size());
    if (is_new) {
      hosts.push_back(entry);
    } else {
      add_entry(hosts[place->second], entry);
    }
    host_of_entry.push_back(place->second);
  }
}

}  // namespace tidelock::launch
