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
}

namespace tidelock::fortran {
namespace {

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

}  // namespace

Text::Text(const char* characters, std::size_t length) : text_(characters, length) {
  text_.resize(text_.find_last_not_of(' ') + 1);
}

const char* Text::unindented() const { return get() + std::strspn(get(), " "); }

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

}  // namespace tidelock::fortran
