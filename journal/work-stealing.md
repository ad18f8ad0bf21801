# Work stealing and slow nodes

## Problem

On 300 virtual machines a tenth lost 27 to 55% of their CPU to their hosts, in bursts, and the slowest node of a slow query was nearly always one
of them. A scan ended with its slowest request. Hedges repeated whole requests, so their budget allowed few of the long ones.
