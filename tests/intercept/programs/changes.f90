open(9, file='large', access='stream')
write(9, pos=2000000) 1.0
open(8, file='a', position='append')
write(8, *) 1
open(7, file='b', status='replace')
end
