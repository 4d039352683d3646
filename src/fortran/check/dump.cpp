#include "fortran/check/dump.hpp"

#include <cctype>
#include <utility>

namespace tidelock::fortran::check {
namespace {

bool remove_prefix(Text& text, Text prefix) {
  if (!text.starts_with(prefix)) return false;
  text = trimmed(text.substr(prefix.size()));
  return true;
}

class Reader {
 public:
  explicit Reader(std::deque<Scope>& scopes) : scopes_(scopes) {}

  void read(Text line) {
    const std::size_t indent = line.find_first_not_of(' ');
    if (indent == Text::npos) return;
    line = trimmed(line);
    if (line.starts_with("Namespace:")) return open_unit(indent);
    if (open_.empty()) return;
    if (line.starts_with("symtree: '")) return declare(line, indent);
    if (symbol_ != nullptr && indent > open_.back().indent) return describe(line);
    symbol_ = nullptr;
    if (remove_prefix(line, "procedure name =")) {
      open_.back().scope->name = line;
    } else if (line == "code:") {
      in_code_ = true;
    } else if (in_code_) {
      read_statement(line, indent);
    }
  }

 private:
  struct Open {
    Scope* scope;
    std::size_t indent;  // of a unit's first line, or of the scope's symbols once it has any
    std::size_t start;   // of the line that opened it
  };

  void open(std::size_t indent) {
    Scope& scope = scopes_.emplace_back();
    if (!open_.empty()) scope.host = open_.back().scope;
    open_.push_back({&scope, indent, indent});
    symbol_ = nullptr;
  }

  void open_unit(std::size_t indent) {
    while (!open_.empty() && open_.back().start >= indent) open_.pop_back();
    open(indent);
    procedure_ = open_.back().scope;
    in_code_ = has_branched_ = false;
  }

  // symtree: 'y' || symbol: 'y'
  void declare(Text line, std::size_t indent) {
    if (in_code_ && !statement_.empty()) {
      open(indent);
      associations_ = std::exchange(statement_, {});
    }
    open_.back().indent = indent;
    take_until(line, "'");
    const Text name = take_group(line);
    symbol_ = contains(line, " from namespace ") ? &ignored_ : &open_.back().scope->symbols[name];
    take_until(line, "'");
    if (const Text own = take_group(line); own != name)
      open_.back().scope->renamed.emplace(own, symbol_);
    if (in_code_) symbol_->associated_with = association_of(name);
  }

  // ASSOCIATE  r = p:y(1 , :) s = p:cells(FULL) % u
  Text association_of(Text name) const {
    if (!associations_.starts_with("ASSOCIATE ")) return {};
    const std::vector<Text> words = split(associations_, ' ');
    for (std::size_t i = 0; i + 2 < words.size(); ++i) {
      if (words[i] != name || words[i + 1] != "=") continue;
      std::size_t last = i + 2;
      while (last + 2 < words.size() && words[last + 1] == "%") last += 2;
      return {words[i + 2].begin(), words[last].end()};
    }
    return {};
  }

  void describe(Text line) {
    if (remove_prefix(line, "type spec :")) {
      symbol_->type = take_group(line);
    } else if (remove_prefix(line, "attributes:")) {
      symbol_->attributes = line;
    } else if (remove_prefix(line, "Array spec:")) {
      symbol_->shape = trimmed(take_group(line));
    } else if (remove_prefix(line, "Formal arglist:")) {
      symbol_->dummies = line;
    } else if (line.starts_with('(')) {
      add_component(take_group(line));
    }
  }

  // w (REAL 8) ALLOCATABLE DIMENSION (2 [0] AS_DEFERRED () () () () )
  void add_component(Text line) {
    Symbol& component = symbol_->components.emplace_back();
    component.name = trimmed(take_until(line, "("));
    component.type = take_group(line);
    component.attributes = take_until(line, "(");
    component.shape = trimmed(take_group(line));
  }

  void read_statement(Text line, std::size_t indent) {
    if (std::isdigit(line[0]) != 0) {  // a label, which hides the indentation
      take_until(line, " ");
      line = trimmed(line);
    } else {
      if (line.starts_with("END ") && open_.back().scope != procedure_ &&
          indent < open_.back().indent) {
        open_.pop_back();
      }
      follow_branches(line, indent);
    }
    statement_ = line;
    for (const Text word : {"IF ", "SELECT ", "GOTO ", "DO WHILE "})
      has_branched_ |= line.starts_with(word);
    if (dead_from_ || !remove_prefix(line, "CALL ")) return;
    Call call{trimmed(take_until(line, "(")), {}, open_.back().scope, has_branched_};
    for (Text group : split(take_group(line), ' ')) {
      Text argument = take_group(group);
      const std::vector<Text> words = split(argument, ' ');
      if (words.size() > 2 && words[1] == "=") argument = {words[2].begin(), argument.end()};
      call.arguments.push_back(trimmed(argument));
    }
    procedure_->calls.push_back(std::move(call));
  }

  // Programs choose between calls by constants, such as the kind of their reals.
  void follow_branches(Text line, std::size_t indent) {
    if (dead_from_ && indent > *dead_from_) return;
    const bool is_else = remove_prefix(line, "ELSE");
    if (!is_else && !line.starts_with("IF ") && line != "ENDIF") return;
    if (!is_else) std::erase(decided_, indent);
    const bool decided = !decided_.empty() && decided_.back() == indent;
    dead_from_.reset();
    if (decided || line == "IF .false.") dead_from_ = indent;
    if (!decided && line == "IF .true.") decided_.push_back(indent);
  }

  std::deque<Scope>& scopes_;
  std::vector<Open> open_;
  Scope* procedure_ = nullptr;
  Symbol* symbol_ = nullptr;  // which the next lines describe
  Symbol ignored_;
  bool in_code_ = false;
  bool has_branched_ = false;
  Text statement_;  // the last, until a construct's symbols have followed it
  Text associations_;
  // These two name `if` constructs by their indentation.
  std::optional<std::size_t> dead_from_;
  std::vector<std::size_t> decided_;  // an earlier branch is always taken
};

}  // namespace

const Symbol* Scope::find(Text wanted) const {
  if (const auto found = symbols.find(wanted); found != symbols.end()) return &found->second;
  return host != nullptr ? host->find(wanted) : nullptr;
}

const Symbol* Scope::find_variable(Text wanted) const {
  const Symbol* found = find(wanted);
  for (const Scope* scope = this; scope != nullptr; scope = scope->host) {
    const auto [first, last] = scope->renamed.equal_range(wanted);
    for (auto each = first; each != last; ++each) {
      if (std::exchange(found, each->second) != nullptr) return nullptr;
    }
  }
  return found;
}

// A type's name has a capital, which tells it from its constructor's.
const Symbol* Scope::find_type(Text wanted) const {
  std::string name(wanted);
  if (!name.empty()) name[0] = static_cast<char>(std::toupper(name[0]));
  return find(name);
}

Dump::Dump(std::string source_file, std::string printed)
    : source(std::move(source_file)), text(std::move(printed)) {
  Reader reader(scopes);
  for (Text rest = text; !rest.empty();) reader.read(take_line(rest));
}

}  // namespace tidelock::fortran::check
