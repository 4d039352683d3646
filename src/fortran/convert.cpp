// The conversions that are too rare or too long to inline.
#include "fortran/convert.hpp"

#include <cstring>
#include <string_view>

// A compiler may align a common block more strictly than its members need. The linker gives each
// shared object a block of its own, unless the library's counts as initialized.
extern "C" {
alignas(64) [[gnu::section(".data")]] Markers tidelock_markers_;
alignas(64) [[gnu::section(".data")]] MPI_Status tidelock_no_status_;
alignas(64) [[gnu::section(".data")]] MPI_Status tidelock_no_statuses_;
alignas(64) MPI_Status tidelock_ignored_status;
alignas(64) MPI_Status tidelock_ignored_statuses;
}

namespace tidelock::fortran {
namespace {

[[gnu::constructor]] void show_markers_to_c() {
  MPI_F_STATUS_IGNORE = reinterpret_cast<MPI_Fint*>(&tidelock_no_status_);
  MPI_F_STATUSES_IGNORE = reinterpret_cast<MPI_Fint*>(&tidelock_no_statuses_);
  MPI_F08_STATUS_IGNORE = &tidelock_no_f08_status;
  MPI_F08_STATUSES_IGNORE = &tidelock_no_f08_statuses;
}

struct Degrees {
  int in = 0;
  int out = 0;
};

Degrees degrees(MPI_Comm comm) {
  int topology = MPI_UNDEFINED;
  int number = 0;
  Degrees found;
  PMPI_Topo_test(comm, &topology);
  if (topology == MPI_CART) {
    PMPI_Cartdim_get(comm, &number);
    found = {2 * number, 2 * number};
  } else if (topology == MPI_GRAPH) {
    PMPI_Comm_rank(comm, &number);
    PMPI_Graph_neighbors_count(comm, number, &found.in);
    found.out = found.in;
  } else if (topology == MPI_DIST_GRAPH) {
    PMPI_Dist_graph_neighbors_count(comm, &found.in, &found.out, &number);
  }
  return found;
}

bool is_root(int root, int comm) {
  int rank = 0;
  return PMPI_Comm_rank(to_c<MPI_Comm>(comm), &rank) == MPI_SUCCESS && rank == root;
}

// A blank string ends a list of arguments. MPI_ARGV_NULL and MPI_ARGVS_NULL hold a zero.
int count_arguments(const char* characters, std::size_t length, int stride) {
  int count = 0;
  while (*Text(characters + length * count * stride, length).get() != '\0') ++count;
  return count;
}

}  // namespace

Text::Text(const char* characters, std::size_t length) : text_(characters, length) {
  text_.resize(text_.find_last_not_of(' ') + 1);
}

const char* Text::unindented() const { return get() + std::strspn(get(), " "); }

Texts::Texts(const char* characters, std::size_t length, int count, int stride) {
  for (int i = 0; i < count; ++i) {
    texts_.emplace_back(Text(characters + length * i * stride, length).unindented());
  }
}

char** Texts::get() {
  for (std::string& text : texts_) pointers_.push_back(text.data());
  pointers_.push_back(nullptr);
  return pointers_.data();
}

TextLists::TextLists(const char* characters, std::size_t length, int count) {
  if (count <= 0 || length == 0 || *characters == '\0') return;
  for (int i = 0; i < count; ++i) {
    const char* row = characters + length * i;
    rows_.emplace_back(row, length, count_arguments(row, length, count), count);
  }
}

char*** TextLists::get() {
  for (Texts& row : rows_) pointers_.push_back(row.get());
  return rows_.empty() ? MPI_ARGVS_NULL : pointers_.data();
}

// It starts as the variable's own text, which a call that finds nothing then leaves alone.
TextResult::TextResult(char* characters, std::size_t length, int capacity)
    : characters_(characters), length_(length), text_(characters, length) {
  text_.resize(std::max(length, static_cast<std::size_t>(std::max(capacity, 0))) + 1);
}

TextResult::~TextResult() {
  const std::size_t copied = std::string_view(text_.c_str()).copy(characters_, length_);
  std::fill(characters_ + copied, characters_ + length_, ' ');
}

int peers(const int* comm) {
  int inter = 0;
  int size = 0;
  if (PMPI_Comm_test_inter(to_c<MPI_Comm>(*comm), &inter) != MPI_SUCCESS) return 0;
  (inter != 0 ? PMPI_Comm_remote_size : PMPI_Comm_size)(to_c<MPI_Comm>(*comm), &size);
  return size;
}

int peers_unless_in_place(const int* comm, void* sendbuf) {
  return buffer_address(sendbuf) == MPI_IN_PLACE ? 0 : peers(comm);
}

int indegree(const int* comm) { return degrees(to_c<MPI_Comm>(*comm)).in; }
int outdegree(const int* comm) { return degrees(to_c<MPI_Comm>(*comm)).out; }

int at_root(const int* count, const int* root, const int* comm) {
  return is_root(*root, *comm) ? *count : 0;
}

int before_blank(const char* characters, std::size_t length, const int* root, const int* comm) {
  return is_root(*root, *comm) ? count_arguments(characters, length, 1) : 0;
}

}  // namespace tidelock::fortran
