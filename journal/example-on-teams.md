# The example on teams
